# A negative zero was made from a whole number

**How it showed.** `AVG(1 / -(depth::DOUBLE))` had a certain lower bound of 0. One depth is 0, so it is minus infinity.

**Found by.** A tester who was trying to break [an earlier fix](a-guard-on-an-optional-partner.md).

**Cause.** A divisor was thought to have a negative zero only if it read a column of floats.

**Fix.** Any float may have one, unless it is a plain cast of a number that has not.

**Test.** In `tests/defects/test_intervals.py`: `test_I13_a_whole_number_may_be_made_a_negative_zero`.

**Cost.** An unguarded quotient by `miles / 60`, which had no upper bound, now has no lower one either.

**Who tried to break it.** A tester who did not write it tried 20 more means of quotients by a zero: made by division, rounding, roots and casts of decimals and texts. No bound was wrong. One exact answer was, as before: `GREATEST` loses the sign of a zero.
