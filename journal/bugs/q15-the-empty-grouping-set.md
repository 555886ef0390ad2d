# Q15: the empty grouping set had no row

**How it showed.** `GROUP BY GROUPING SETS (())` gave no row on a table that was not small.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion takes sets with no keys for no sets.

**Fix.** It is read as `GROUP BY ()`. Several sets that are all empty are refused.

**Test.** `test_Q15_*` in `tests/defects/test_sql.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it,
tried an empty set beside others, and a ROLLUP of no rows, on a small table. Both were right.
