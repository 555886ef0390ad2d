# Some times were exported as bare numbers

**How it showed.** Other programs read an exported `from_unixtime(7)` as the integer 7, and a difference of two times as 86400000000.

**Found by.** A tester of the clients.

**Cause.** Parquet has neither seconds nor durations, and the writer says what they are only in Arrow's own metadata.

**Fix.** Seconds are written as microseconds. A duration is refused, as an interval is.
The same tester saw that `->>` keeps `10.50` where DuckDB gives `10.5`. That is PostgreSQL's answer, and loses no digits, so it stays, and is listed among the differences.

**Test.** `test_no_time_is_exported_as_a_bare_number` in `tests/defects/test_edges.py`.

**Cost.** A difference of times must be exported as a number or as text.

**Who tried to break it.** A tester who did not write it read exports with DuckDB: seconds, also in the year 9999 and with no rows, came as times. A difference of times was refused.
