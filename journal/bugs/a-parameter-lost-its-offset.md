# A TIMESTAMP parameter lost its offset

**How it showed.** Over HTTP, `2026-01-01T10:00:00+02:00` meant 10:00, and missed the row that was loaded from the same text. Its nanoseconds were cut off.

**Found by.** A tester of the clients.

**Cause.** It was cast to `TIMESTAMP`, which ignores an offset.

**Fix.** One with an offset is converted to UTC, and one with nanoseconds is refused, as in Python and over Flight SQL.

**Test.** `test_a_timestamp_parameter_over_http_*` in tests/defects/test_lake.py.

**Cost.** Whoever sent nanoseconds must round them.

**Who tried to break it.** A tester who did not write it sent 24 spellings, and one parameter in nine statements, corrections among them. None gave a wrong time. An offset with seconds, which used to be dropped, now fails, and seven digits as .NET writes them are refused unless the last is 0.
