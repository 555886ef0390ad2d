# L11: a later file lost what the first would have kept

**How it showed.** A second `sync` stored 01234 as 1234, and rounded a long id.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The guards held only while a type was being guessed.

**Fix.** They hold for every type that can be guessed, unless `--type` names it. The refusal gives that flag. A number too small
for a double is refused too.

**Test.** `test_L11_` in tests/defects/test_lake.py.

**Cost.** A file with leading zeros or very many digits needs `--type` to go into a BIGINT or DOUBLE column that a user declared.

**Who tried to break it.** A second engineer, who did not write it, synced 25 pairs of files of differing types. INTEGER, FLOAT
and a time's tenth place still lost digits (bug-narrow-columns-changed-values.md).
