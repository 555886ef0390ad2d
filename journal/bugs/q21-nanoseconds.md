# Q21: 9999-12-31 overflowed

**How it showed.** `ts < '9999-12-31'`, and date_trunc or date_diff of that day in a list of rows, failed.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion goes by way of nanoseconds, which end in 2262.

**Fix.** A text beside a date or a timestamp is cast to that type. Our own date_trunc serves both paths and constants, and
`to_timestamp` of an integer gives microseconds.

**Test.** `test_Q21` in `tests/defects/test_sql.py`, and `test_operands_have_one_type_wherever_they_meet` in `test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it,
tried the year 9999 in lists, BETWEEN, EXCEPT and differences, which held, and [sums of dates and days](a-date-moved-by-centuries.md), which did not.
