# Bounds that forgot NaN

JR05, and a lead on `STDDEV`. Found by a model tester of the answers.

**How it showed.** `AVG(1 / (1 + wait / stops))` stopped at a tight interval, though three rows had `0 / 0` and the exact mean was NaN. So did `EXP(-(a / b))` and `ATAN(a / b)`. The `STDDEV`
of a group of one row had the bound "at least 0", and was NULL in the end.

**Cause.** The quotient's ends were zero and infinity, and the next step tamed the infinity. Only stored columns were suspected of NaN, and only under trigonometry. One sampled row stands
for many, so its variance seemed to exist.

**Fix.** A float with an infinite end may be NaN, which is greater than every number. Negation, arithmetic, powers and trigonometry keep its upper end open, and only `LEAST` closes it. So it is with `ASIN` and `ACOS` beyond 1, and the logarithm of a negative number. A sample's
variance has no value until two rows have been read.

**Test.** `JR05` in `tests/defects/test_invented_answers.py`, and `test_stops.py`.

**Cost.** `1 / (1 + a / b)` has no interval while `b` may be zero, even if `a` never is. `NULLIF(b, 0)` gives it one.
