# Some loads changed values without a word

**How it showed.** With `--type`, Parquet's 20260101 became a date in the year 57440, seconds became a time in 1970, 5 became true, and 'NA' became NULL.
Intervals lost their months. From Python, a categorical of periods was stored as numbers, times were cut from a column that began with a date, and a parameter
in nanoseconds was cut or became an integer.

**Found by.** A tester of the clients.

**Cause.** Each was left to Arrow's casts and guesses.

**Fix.** A number that is to be a date or a time is read as it would be in CSV, a boolean must be 0 or 1, and text stays as it is. The rest are refused, or
sent as the times that they are.

**Test.** `test_a_named_type_gives_*` and `test_python_cuts_no_time_*` in tests/defects/test_lake.py.

**Cost.** `--type` no longer reads a number as days or microseconds since 1970, nor an interval as text.

**Who tried to break it.** A tester who did not write it loaded 30 pairs of a Parquet column and a named type, before and after the fix. No number became a
wrong date or time. A column of nothing but NULLs could no longer be named BOOLEAN. Python was not tried.

The column of NULLs is mended, and in the test.
