# Two counts of distinct values did not spill

**How it showed.** `SELECT COUNT(DISTINCT s), COUNT(DISTINCT h)` of 1.5 million rows ended with `out_of_memory` at `--exact-memory=32`, with estimates or without.
The count of `s` alone takes under a second.

**Found by.** A tester of SQL.

**Cause.** DataFusion holds a group's distinct values in one set, which cannot spill. It turns them into keys of a grouping only if all are of one expression, and no plain count stands beside them.

**Fix.** An attempt that follows a shortage gives each such expression a grouping set of its own (`physical/tallies.rs`). At first only counts, sums, averages, extremes, `BOOL_AND` and `BOOL_OR` could stand
beside them. Now any aggregate may, since it is whole in its group's plain row, and each set of a `ROLLUP`, `CUBE` or `GROUPING SETS` is treated alike.
Aggregates with an `ORDER BY`, repeated sets, and over 256 sets were at first left out (W74), with no need: a repeat's bits lie above the keys' in both steps.

**Test.** `test_counts_of_distinct_values_spill_*` in `tests/defects/test_memory.py`. And `test_a_count_of_distinct_values_spills_*` there.
With every attempt made to do this, 500 random mixes of aggregates and sets, some over no rows, equalled DuckDB.

**Cost.** None for a query that fits at its first attempt. A later one groups each row once for each distinct expression and set, and works out a `MEDIAN` beside them for each distinct value too.

**Who tried to break it.** A tester who did not write it compared random mixes of distinct, plain and filtered aggregates with DuckDB, after a shortage, with NULLs, NaN and negative zero. None was wrong or failed.

A second engineer, who did not write it, ran 26 random mixes of other aggregates and sets over 700,000 rows, where one such mix was seen to outgrow the memory of the build before. 23
equalled DuckDB. Two with a repeated set ended with `out_of_memory`, as said above. One with `MEDIAN(DISTINCT ..)` under three sets was given up after 20 s on busy cores; it had run out
of memory before. 76 more over 400,000 rows, which may not have spilled, were right.
