# NOT IN of sums of floats failed under an OR

**How it showed.** `a OR x NOT IN (SELECT SUM(weight) AS w ..)` was refused with "Projections require unique expression names".

**Found by.** Random queries of mixed numbers.

**Cause.** Such a subquery is copied, and so is run once. Its column is then of no table, and DataFusion selects such a column twice.

**Fix.** A column of no table is always given another name there (`sql/unknowns.rs`).

**Test.** `test_sums_of_floats_may_be_sought_under_an_or` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it tried some 100 such subqueries under an OR. Those that do not name the outer row were right. Those that do, and select an expression or an alias, had begun to fail with this fix.
They are left alone again, and have `test_a_correlated_expression_may_be_sought_under_an_or`.
Another tester then ran 42 such queries, 36 of them correlated. None differed from DuckDB, and none that had run before was refused. Six, [of one form](a-nameless-subquery-under-an-or.md), still are.
