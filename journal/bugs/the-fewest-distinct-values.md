# The group with the fewest distinct values had too low an interval

**How it showed.** `SELECT store, COUNT(DISTINCT customer) .. ORDER BY 2 LIMIT 1` over 200 stores that are alike covered 1 run in 30.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The upper end of a count of groups is a statistical bound, but was treated as certain. So it cut a picked row's widened interval
back to what it had been, and settled a test.

**Fix.** Each end of a quantity says whether it is soft. A soft end grows with the confidence, is carried through expressions, and must be
2.5 times as far clear to settle a test. The lower end, which has been counted, stays as it is.

**Test.** In `tests/defects/test_intervals.py`: `test_the_fewest_distinct_values_cover`.

**Cost.** Such counts have a higher upper end when they are picked.

**Who tried to break it.** A second engineer, who did not write it, picked distinct counts by HAVING, RANK, a subquery and both orders, and took their MIN, MAX and AVG through expressions. Every interval held.
