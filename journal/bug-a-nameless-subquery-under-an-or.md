# A correlated IN over a subquery with no name fails under an OR (open)

**How it showed.** `a OR id IN (SELECT x FROM (SELECT k, x + 1 AS x FROM t) WHERE k = o.k)` fails with "No field named __correlated_sq_1.k". With a name for the inner subquery it is right. It failed at `255d56e` and `490106c` too.

**Found by.** A tester of [the fix to such an IN](bug-sums-of-floats-under-not-in.md).

**Cause.** Probably that `marked` in `sql/unknowns.rs` renames a column of no table, by a projection that hides the correlated one.

**What is left.** All of it, for want of time.

**Test.** `test_a_column_of_a_subquery_with_no_name_may_be_sought_under_an_or` in `tests/defects/test_plans.py` is expected to fail.
