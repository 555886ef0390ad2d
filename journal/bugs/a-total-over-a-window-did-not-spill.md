# An aggregate over whole partitions did not spill

**Found by.** A model tester of memory (W75).

**How it showed.** `SUM(x) OVER (PARTITION BY k)` or `COUNT(*) OVER ()` beside 600 MB of rows ended with `out_of_memory` on nodes of 512 MiB.

**Cause.** DataFusion's window holds all its rows until it has the last.

**Fix.** After a shortage, such a call becomes a grouping that is joined back to the rows (`sql/partition_totals.rs`). That alone still failed with two large partitions, under the sort and merge
by which such an attempt joins. So a side of up to 512 KiB is hashed even then (`exact/physical/fuse.rs`).

**Test.** `test_an_aggregate_over_whole_partitions_spills` in `tests/defects/test_memory.py`. With every attempt made to do this, random windows equalled DuckDB.

**Cost.** None at a first attempt. A later one reads the rows once more for each kind of partition.

**What is left.** Rows that might differ when read again, as under a `LIMIT`, are not rewritten. Nor are `NTILE`, `PERCENT_RANK`, `CUME_DIST` and ordered frames that reach to the partition's end.

**The rewriting is undone, so the bug is open.** A window over a runaway join, which had been refused for memory, now ran for over seven minutes, and two tests of test_runaways.py failed by that.
The code is in `11828716`. It needs a bound on the rows that are read again.
