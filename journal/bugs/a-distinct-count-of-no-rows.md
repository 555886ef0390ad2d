# A distinct count of no rows was NULL

`SELECT COUNT(DISTINCT code) FROM orders WHERE ...` gave NULL, and not 0, if no row passed and the count was kept as a set, which takes over a million rows.
So did the total of a `ROLLUP`.

With no `GROUP BY` there is one group even if no row reached it, and its measures are NULL. A plain count reads that as zero, but a set's count was read as a maximum is.
Both counts share one rule. The test is `test_a_distinct_count_of_no_rows_is_zero`, in `tests/defects/test_large_samples.py`.
