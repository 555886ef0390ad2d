# A divisor under ABS, or a median, covered too little at a low confidence

**How it showed.** At a confidence of 0.3, `1 / ABS(AVG(x))` of a mean near zero held 0 of 149 intervals, and `1 / MEDIAN(x)` 1 of 125.

**Found by.** A tester who was trying to break [an earlier fix](gates-at-a-low-confidence.md).

**Cause.** The gates went by 95%, but only for the gradient. The error of a percentile, of an `ABS` that is unsure of its sign, of a product or of a `CASE` is a slack, and that was still as narrow as the confidence that was asked for.

**Fix.** An expression is worked out wholly at 95% or more, and only its last half-width goes by a lower confidence. So are an outer query's extremes, and its bound on the unseen groups.

**Test.** In `tests/defects/test_intervals.py`: `test_a_divisor_with_a_slack_covers_at_a_low_confidence`.

**Cost.** Below 95%, those parts of an interval are as wide as at 95%. A percentile that stands alone in a plain query is not affected.

**Who tried to break it.** A tester who did not write it asked for 16 expressions of medians, absolute values, products and windows at 30% and 60%, 30 times each. Those with a divisor or a test near zero had no interval, and the others covered. Larkspur's queries, on 4 million events, stop with about the errors that they had.
