# Quotients and NULLIFs covered too little at a low confidence

**How it showed.** At a confidence of 0.5, `1 / AVG(x)` of a mean two standard errors from zero held 922 of the 2,329 intervals that were stated. At 0.3, `NULLIF(AVG(x), 0)` held 4 of 310.

**Found by.** [A third search](../checks/a-third-search-for-short-intervals.md), by an engineer who had written none of the fixes.

**Cause.** Such an interval is stated only once its argument is clear of zero, which may be by luck, and is widened for that. "Known to a quarter" and the widening were both in half-widths
of the confidence that was asked for. At 0.3 a half-width is a fifth as long, and the luck is the same.

**Fix.** Every such gate, and its allowance, goes by a confidence of at least 95%.

**Test.** In `tests/defects/test_intervals.py`: `test_intervals_behind_a_gate_cover_at_a_low_confidence`.

**Cost.** Below 95%, such an interval comes no sooner than it would at 95%, and is wider at first. Nothing changes at 95% or more.

**Who tried to break it.** A tester who did not write it asked 32 other gated expressions at confidences of 0.3, 0.5, 0.8 and 0.95. A divisor under `ABS`, or that is a median, [broke it](a-slack-at-a-low-confidence.md).
