# Two counts of distinct values did not spill (in part open)

**How it showed.** `SELECT COUNT(DISTINCT s), COUNT(DISTINCT h)` of 1.5 million rows ended with `out_of_memory` at `--exact-memory=32`, with estimates or without.
The count of `s` alone takes under a second.

**Found by.** A tester of SQL.

**Cause.** DataFusion holds a group's distinct values in one set, which cannot spill. It turns them into keys of a grouping only if all are of one expression, and no plain count stands beside them.

**Fix.** An attempt that follows a shortage gives each such expression a grouping set of its own (`physical/tallies.rs`). Counts, sums, averages, extremes, `BOOL_AND` and `BOOL_OR` may stand beside them.
Beside any other aggregate, such as `MEDIAN`, or under `ROLLUP`, they are still held whole.

**Test.** `test_counts_of_distinct_values_spill_*` in `tests/defects/test_memory.py`. `test_a_count_of_distinct_values_spills_beside_a_median` there is expected to fail.

**Cost.** None for a query that fits at its first attempt. A later one groups each row once for each distinct expression.

**Who tried to break it.** A tester who did not write it compared random mixes of distinct, plain and filtered aggregates with DuckDB, after a shortage, with NULLs, NaN and negative zero. None was wrong or failed.
