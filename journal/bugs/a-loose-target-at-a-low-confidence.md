# A loose target at a low confidence stopped on estimates that had strayed

**How it showed.** With a confidence of 0.3, `until` of 0.25 and a mean near zero, none of 45 stopped intervals held.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** I12's limit of 0.25 asks for eight standard errors only at 95%. At 30% it asks for one and a half.

**Fix.** Below 95% the limit shrinks with the normal quantile.

**Test.** In `tests/defects/test_intervals.py`: `test_I12_a_loose_target_covers_at_a_low_confidence`.

**Cost.** A query with a low confidence and a loose target reads more.

**Who tried to break it.** A second engineer, who did not write it, stopped means near zero at confidences from 0.1 to 0.8, also in small steps. All were within three standard errors of what they stated. Quotients [were not](gates-at-a-low-confidence.md), which is now fixed.
