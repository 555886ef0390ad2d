# Subqueries that were written alike shared their random numbers

**How it showed.** `(SELECT random()) = (SELECT random())` was true, and two uses of a view of `MAX(random())` had the same values.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** An exact query remembers the rows of a subquery, or of an aggregate that it holds twice, by its plan.

**Fix.** Each subquery that calls `random()` gets a name of its own, and such an aggregate is shared only if it is a CTE's.

**Test.** `test_subqueries_that_are_written_alike_have_random_numbers_of_their_own` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, repeated them in unions, joins, INs and with `uuid()`, and each had its own.
[Correlated ones](a-random-operand-in-an-on.md) did not.
