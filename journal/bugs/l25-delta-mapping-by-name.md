# L25: Delta columns that are mapped by name were read by id

**How it showed.** Files that came with ids of their own loaded into the wrong columns.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The id was preferred in both modes.

**Fix.** It counts only under mapping by id.

**Test.** `test_L25_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, wrote logs with swapped names and ids, a column that was dropped and added again, and mapped partitions. Those held. [A partition of NULLs](a-delta-partition-of-nulls.md) did not.
