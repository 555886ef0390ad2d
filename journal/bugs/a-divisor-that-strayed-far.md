# A quotient whose divisor had strayed far covered too little

**How it showed.** In a search by random nested queries. `1 / AVG(x)` of a mean 4.5 standard errors from zero has an interval in one run of 500, and 29 of 39 of those held. At 5, 119 of 134 did.

**Found by.** [A third search](../checks/a-third-search-for-short-intervals.md), by an engineer who had written none of the fixes.

**Cause.** A divisor that is only just known to a quarter may have strayed, and the interval is widened for that. But it was widened along the tangent at the estimate, and the curve is steeper nearer zero.

**Fix.** The allowance goes by the steepest slope within it, as a slack does. So it is for logarithms and powers.

**Test.** In `tests/defects/test_intervals.py`: `test_a_quotient_whose_divisor_is_rarely_known_covers_when_it_is`.

**Cost.** While a divisor is known to a quarter but not to an eighth, the interval is up to twice as wide again. No answer is near usable then.

**Who tried to break it.** A tester who did not write it asked 32 quotients, logarithms and powers of estimates near zero, plain and nested, at four confidences, for 300 or 400 cells each. Those of means held. One by a `MAX` of means [did not](an-extreme-that-was-clear-by-luck.md).
