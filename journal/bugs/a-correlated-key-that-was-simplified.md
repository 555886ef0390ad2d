# A correlated count repeated its outer rows

**How it showed.** `(SELECT COUNT(*) FROM calls WHERE CAST(began AS DATE) IN (o.day))` gave 2,143 rows for 600, each with a count of 1.
So did `1 = 0 OR ..`, `NOT .. <> ..`, and a key that every branch of an OR has. A grouped EXISTS lost rows.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** DataFusion groups such a subquery by the column under the cast. A key was given a column of its own to prevent that, but only
if it was written as an equality, and not if the simplifier made it one.

**Fix.** Keys are named again after each simplifying. Two that our simplifier had stopped finding are found again: a computed key in
every branch of an OR, and `(a = b) = true`.

**Test.** `test_a_correlated_key_is_grouped_by_however_it_is_written` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, hid the key in twenty more ways, such as a CASE, a COALESCE, a join and a year.
None was wrong. [A range of one value](a-correlated-value-was-refused.md) was refused.
