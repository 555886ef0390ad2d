# A tuple hid its fields from the rules for their types

**How it showed.** `COUNT(DISTINCT (span, g))` told `1 day` from `24 hours`. And `SELECT (valid_to, i)` of an infinite date gave `{c0: ERROR: Cast error: ..}` as an exact value.

**Found by.** A tester of the fixes to memory and cancels.

**Cause.** Intervals as keys are refused, and dates that cannot be written fail their query, but neither rule looked inside a tuple.

**Fix.** A tuple that holds an interval is refused. So is one in an answer that holds a date or a time.

**Test.** `test_tuples_are_not_told_apart_*` and `test_the_words_of_an_error_*` in `tests/defects/test_runaways.py`.

**Cost.** Those are refused.

**Who tried to break it.** A second tester compared, matched and counted tuples that hold dates, timestamps and durations. Each gave DuckDB's answer or was
refused.
