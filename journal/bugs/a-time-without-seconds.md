# A time without seconds could not be read

**How it showed.** `TIMESTAMP '2026-01-01 07:00'` failed, and so did such a text beside a timestamp. DuckDB reads both.

**Found by.** A tester of the clients.

**Cause.** Arrow's cast needs the seconds.

**Fix.** They are added first (`dialect/spelling.rs`). `TRY_CAST` of such a constant is still refused.

**Test.** `test_a_time_needs_no_seconds` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, compared eleven spellings with DuckDB, in casts and beside timestamps, dates and texts. None gave another answer. `24:00` is refused, though DuckDB reads it.

The same tester found that outside UTC, JDBC's `setTimestamp` meets [the refusal of a bare text with an offset](an-offset-was-dropped-beside-a-timestamp.md). It is read
[beside an instant](an-answer-lost-its-types.md). Nor could psycopg pass a list to `= ANY(..)`, which [is mended](a-list-was-taken-for-one-text.md).
