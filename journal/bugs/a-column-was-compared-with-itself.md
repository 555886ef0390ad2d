# Under ALL or ANY, a column was taken for its namesake

**How it showed.** `.. FROM (SELECT id + 1 AS id FROM t) WHERE id > ALL (SELECT id ..)` had no rows, for 592. With IN, or a correlated value, it was refused as ambiguous.

**Found by.** The engineer who tried to break [an earlier fix](not-in-of-a-condition.md).

**Cause.** A computed column of a subquery with no alias is of no table, so DataFusion found the inner column by its name, and compared that with itself.

**Fix.** The inner column is renamed if it has such a namesake (`sql/unknowns.rs`).

**Test.** `test_a_column_of_no_table_is_not_taken_for_its_namesake_in_a_subquery` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, sought namesakes by tuples, EXISTS and HAVING, and among 1,300 random correlated queries. No
answer was wrong.
