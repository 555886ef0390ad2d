# A correlated IN over a subquery with no name failed under an OR

**How it showed.** `a OR id IN (SELECT x FROM (SELECT k, x + 1 AS x FROM t) WHERE k = o.k)` fails with "No field named __correlated_sq_1.k". With a name for the inner subquery it is right. It failed at `255d56e` and `490106c` too. So did one with DISTINCT, and a NOT IN of either.

**Found by.** A tester of [the fix to such an IN](sums-of-floats-under-not-in.md).

**Cause.** DataFusion selects a column of such a subquery twice if anything with its name is written with no table. Our remedy gave the whole subquery an alias, which hid its correlated keys, and
was not applied to a DISTINCT.

**Fix.** Only the column is renamed, and the keys get names of their own.

**Test.** `test_a_column_of_a_subquery_with_no_name_*`, `test_distinct_values_of_a_correlated_expression_*` and `test_what_is_sought_under_an_or_*` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared four such subqueries under an `OR` with DuckDB, and they agreed. In the select list, a correlated `IN` with
`DISTINCT` still fails as unsupported.
