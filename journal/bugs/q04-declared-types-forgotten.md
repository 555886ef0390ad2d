# Q04: CREATE TABLE took types that it then forgot

**How it showed.** A time with an offset was stored five hours off in a TIMESTAMPTZ. FLOAT(53) kept seven digits, and TIMESTAMP(0)
its fraction. INHERITS and PARTITION BY were ignored.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** All timestamps are stored as one type, and DataFusion takes any FLOAT(n) for a single.

**Fix.** FLOAT(25) to FLOAT(53) are DOUBLE. A timestamp with another precision, and any clause that is not understood, is refused.
A table does not know whether a column was a TIMESTAMPTZ, declared or loaded, so INSERT and UPDATE refuse a text with a time of
day and an offset other than zero, and say how to write either meaning.

**Test.** `test_Q04` in `tests/defects/test_sql.py`, and `test_no_write_guesses_what_an_offset_means` in `test_types.py`.

**Cost.** Such a text is refused for a plain TIMESTAMP too, where its offset was dropped. That includes JDBC's `setTimestamp`
outside UTC; `CAST(? AS TIMESTAMP)` works.

**Who tried to break it.** A second engineer, who did not write it, declared a dozen more types, and put a text with an offset in twenty places. The
types held. [The offset was dropped](an-offset-was-dropped-beside-a-timestamp.md) in ten of the places.
