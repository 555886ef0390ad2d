# R01: a token resumed over other rows

**How it showed.** After the catalog was made anew from a mirror, the numbers of its last entries went to later loads, and a query
went on over them.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A resume token named its snapshot by number alone.

**Fix.** It also has the nonces of that entry and of the last coordinator's start before it. If either differs, the resume fails
with `snapshot_gone`. See also [K02](k02-a-number-used-twice.md).

**Test.** `test_R01_*` in tests/defects. The one in test_catalog.py depends on no race.

**Cost.** Tokens are about 28 characters longer, and those of earlier builds are refused.

**Who tried to break it.** A second engineer, who did not write it, resumed a token after a later load and the loss of the catalog. It read
the rows of its own snapshot.
