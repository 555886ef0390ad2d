# Two divisors were wrongly taken to be safe

**How it showed.** `AVG(revenue / COALESCE(l.miles, 0))`, over a left join with `ON .. AND COALESCE(l.miles, 0) > 0`, had a narrow interval though it is infinite: none of 55 held.
And a quotient by a float that is never negative had a lower bound of 0, where one stored `-0.0` makes it minus infinity.

**Found by.** An engineer who was trying to break [the guards of a divisor](filters-that-keep-a-divisor-from-zero.md).

**Cause.** A table's own filters were taken to hold in every joined row, also in one that has no partner. A zero was taken to have no sign.

**Fix.** The filters of an optional table guard only a value that is NULL without it. A quotient by a float that may be zero has no bound on either side.

**Test.** In `tests/defects/test_intervals.py`: `test_I13_a_filter_on_a_partner_does_not_guard_the_rows_that_have_none` and `test_I13_a_quotient_by_a_negative_zero_has_no_lower_bound`.

**Cost.** That quotient by a float, which had no upper bound, now has no lower one either.

**Who tried to break it.** A tester who did not write it tried 45 other divisors that are zero in one row, over left, right, full, chained and anti joins. The guards held. A negative zero that is made from a whole number [broke the rest](a-negative-zero-from-an-integer.md).
