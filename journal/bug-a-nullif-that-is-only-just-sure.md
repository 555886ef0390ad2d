# A NULLIF that was only just sure covered too little

**How it showed.** In a search by random nested queries, `NULLIF(total, 0)` of a signed total near zero held 81% of the intervals that were stated.

**Cause.** A choice whose other branch is NULL has no interval until its test is sure. A total under two half-widths from zero is sure only when
its estimate has strayed, so just those intervals were stated. I10 had moved that gate, and not allowed for it.

**Fix.** Between 2.5 and 5 half-widths clear, such an interval is widened up to three times, as that of a quotient is whose divisor is only just known.

**Test.** In `tests/defects/test_intervals.py`: `test_a_nullif_that_is_only_just_sure_covers`. In `crates/plan/tests/answers.rs`, the plain interval is now expected
5.1 half-widths from the threshold, and a widened one at 2.5.

**Cost.** Those intervals are wider. A test that is certain, such as that of a positive sum against zero, costs nothing.

The change to `answers.rs` was read by an engineer who did not write it, and is as strict: it asks for a wider interval at the gate, and for the old one further out.

**Who tried to break it.** Nobody yet.
