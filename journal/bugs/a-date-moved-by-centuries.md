# A date could not be moved by centuries

**How it showed.** `DATE '0001-01-01' + 739000` and `DATE '9999-12-31' + TIME '10:30'` failed with an overflow.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** As in [Q21](q21-nanoseconds.md), DataFusion goes by way of nanoseconds.

**Fix.** Days are added as days, and a time of day as microseconds.

**Test.** `test_a_date_may_be_moved_by_centuries` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, moved dates by columns, intervals and subqueries, in both directions and in a
filter of a large table. All were right, or an overflow.
