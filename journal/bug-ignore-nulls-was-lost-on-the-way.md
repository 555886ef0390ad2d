# A window's IGNORE NULLS was lost on the way to a worker

**How it showed.** `LAG(v) IGNORE NULLS OVER (PARTITION BY g ORDER BY id)` was right on 3,000 rows, and took no notice of the clause on 400,000. So did `LEAD`, `FIRST_VALUE`, `LAST_VALUE` and `NTH_VALUE`.

**Found by.** A tester of the fixes to memory and cancels.

**Cause.** DataFusion leaves the clause out when it encodes a plan.

**Fix.** A plan with such a window is not sent. The coordinator runs it, on rows that it asks of their holders. Some 85 other windows, aggregates, expressions, joins and limits were compared with DuckDB on tables that are large enough to be sent, and none was wrong.

**Test.** `test_a_window_over_a_large_table_ignores_nulls_*` in `tests/defects/test_runaways.py`.

**Cost.** Such a query has the cores and the disk of one node.

**Who tried to break it.** Nobody yet.
