# An ORDER BY reached a column that a view leaves out

**How it showed.** A reader of `SELECT id FROM payroll` could sort by `payroll.pay`, and have any `who` quoted by a failed cast:
`SELECT MAX(id) FROM (SELECT id FROM (SELECT id FROM v payroll ORDER BY payroll.pay LIMIT 1) payroll ORDER BY payroll.pay) z`.
It passed the barrier of S02 too.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** DataFusion writes a view out as soon as it is named. When an ORDER BY names a column that is not there, it adds that to the
first projection below that can have it, however deep. Each ORDER BY lifts it one level, and the last, which is still wrong, is
dropped since nothing sees its order.

**Fix.** A view is a table with only its own columns until the query around it has been planned (`Expansions::write_out`).

**Test.** `test_no_order_by_reaches_a_column_that_a_view_leaves_out` in `tests/defects/test_sharing.py`.

**Cost.** One more walk of a plan that names a view.

**Who tried to break it.** A second engineer, who did not write it, sent 728 queries for a column that a view leaves out, through windows, HAVING, QUALIFY, USING, unions, CTEs, correlated subqueries
and the barrier's own sort keys, over all three protocols. All were refused.
