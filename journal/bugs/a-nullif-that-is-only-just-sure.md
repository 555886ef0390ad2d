# A NULLIF that was only just sure covered too little

**How it showed.** In a search by random nested queries, `NULLIF(total, 0)` of a signed total near zero held 81% of the intervals that were stated.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A choice whose other branch is NULL has no interval until its test is sure. A total under two half-widths from zero is sure only when
its estimate has strayed, so just those intervals were stated. I10 had moved that gate, and not allowed for it.

**Fix.** Between 2.5 and 5 half-widths clear, such an interval is widened up to three times, as that of a quotient is whose divisor is only just known.

**Test.** In `tests/defects/test_intervals.py`: `test_a_nullif_that_is_only_just_sure_covers`. In `crates/plan/tests/answers.rs`, the plain interval is now expected
5.1 half-widths from the threshold, and a widened one at 2.5.

**Cost.** Those intervals are wider. A test that is certain, such as that of a positive sum against zero, costs nothing.

The change to `answers.rs` was read by an engineer who did not write it, and is as strict: it asks for a wider interval at the gate, and for the old one further out.

**The changed test, judged by a third engineer.** The old case was wrong. It asked for the plain interval 2.6 half-widths from the threshold. For a normal estimate whose truth is 3.7 standard
errors clear, that rule states an interval in 11.5% of runs and 78% of those hold; at 3 standard errors, 13% do. The new rule gives 99.7% for both, and 97.5% at 8. The new cases are
as strict, being exact numbers at both ends of the widening. But they left the old input untested, so `> 39` is back beside them, with the interval that the rule gives there.

**Who tried to break it.** A second engineer, who did not write it, tried 23 choices and curves of means from 1 to 10 standard errors from zero, plain and nested. The choices held at 95%, but [not at a low confidence](gates-at-a-low-confidence.md), which is now fixed.
