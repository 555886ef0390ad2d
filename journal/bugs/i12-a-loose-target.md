# I12: a loose target stopped on estimates that had strayed

**How it showed.** With `until` of 1 and a mean near zero, one stopped interval in eight held.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The target is relative to the estimate, so only those far from zero met it.

**Fix.** A target looser than 0.25 is taken as 0.25, which takes an estimate eight standard errors from zero. The answer is still
within what was asked.

**Test.** In `tests/defects/test_intervals.py`: `test_I12_*`.

**Cost.** A query with such a target reads more than it did.

**Who tried to break it.** A second engineer, who did not write it, asked at other confidences, and broke it at low ones: [a loose
target at a low confidence](a-loose-target-at-a-low-confidence.md).
