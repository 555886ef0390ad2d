# Q11: the offset of a RANGE was rounded

**How it showed.** `RANGE 0.25 PRECEDING` over a DECIMAL(10, 1), or 36 hours over a date, had other rows than in DuckDB.

**Cause.** DataFusion casts the offset to the key's type.

**Fix.** An offset that the key cannot hold is refused, with the advice to cast the key.

**Test.** `test_Q11` in `tests/defects/test_sql.py`.

**Cost.** Those frames need a cast.

**Who tried to break it.** Nobody yet.
