# A window's IGNORE NULLS was lost on the way to a worker

**How it showed.** `LAG(v) IGNORE NULLS OVER (PARTITION BY g ORDER BY id)` was right on 3,000 rows, and took no notice of the clause on 400,000. So did `LEAD`, `FIRST_VALUE`, `LAST_VALUE` and `NTH_VALUE`.

**Found by.** A tester of the fixes to memory and cancels.

**Cause.** DataFusion leaves the clause out when it encodes a plan.

**Fix.** A plan with such a window is not sent. The coordinator runs it, on rows that it asks of their holders. Some 85 other windows, aggregates, expressions, joins and limits were compared with DuckDB on tables that are large enough to be sent, and none was wrong.

**Test.** `test_a_window_over_a_large_table_ignores_nulls_*` in `tests/defects/test_runaways.py`.

**Cost.** Such a query has the cores and the disk of one node.

**Who tried to break it.** A second tester ran about 50 such windows against DuckDB, on up to 1.2 million rows. Only `LAG(x, 0, 9 IGNORE NULLS)` was wrong. But
some take time quadratic in their partition, as they did before, and went on after a cancel: `LEAD` over a long run of NULLs, and frames that end at `UNBOUNDED
FOLLOWING`.
