# L04: one file aborted every worker

**How it showed.** A Parquet file of 160 KB, 20,000 structs deep, overflowed the stack of each worker that was given it.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The library decodes a footer by recursion, and reserves what its lists claim.

**Fix.** The footer is walked first, without recursion over the schema. One that is over 64 deep, or claims more items than it has
bytes, is refused.

**Test.** `test_L04_` in tests/defects/test_lake.py.

**Cost.** The footer is walked twice.

**Who tried to break it.** A second engineer, who did not write it, got past the check with a field of the wrong type, and outgrew
a worker with one large page (bug-a-footer-read-two-ways.md, bug-a-page-larger-than-memory.md). JSON 200,000 deep did no harm.
