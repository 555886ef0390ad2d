# A quotient by a MAX of estimates was bounded only when it missed

**How it showed.** Over 20 lanes whose means are all 0, `1 / (MAX(mean) + 0.05)` had an interval in 7 runs of 500, at 95%, and none held. A `CASE` that is NULL unless that `MAX` passes a limit held 76 of 88.

**Found by.** A tester who was trying to break [an earlier fix](a-divisor-that-strayed-far.md).

**Cause.** The ends of such a `MAX` are statistical, and the low one is too high in one run of 70. A quotient took it for certain whenever it was over zero, which was in just those runs.
A test that it settled got no allowance for luck.

**Fix.** A divisor's low end is taken 2.5 times as far out, both to tell that it is clear of zero and in the bounds. A test that only a statistical end settles is widened like any other that is only just sure.

**Test.** In `tests/defects/test_intervals.py`: `test_what_is_stated_only_while_an_extreme_is_clear_of_a_limit_covers`.

**Cost.** A share of the greatest group has its bounds later, and wider, while that group is known to no better than a quarter.

**Who tried to break it.** A tester who did not write it tried 14 quotients, logarithms and CASEs of such a `MAX`, also through subqueries, 200 times each. Those that divide by one near zero had no interval, and every interval that was stated held.
