# Q11: the offset of a RANGE was rounded

**How it showed.** `RANGE 0.25 PRECEDING` over a DECIMAL(10, 1), or 36 hours over a date, had other rows than in DuckDB.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion casts the offset to the key's type.

**Fix.** An offset that the key cannot hold is refused, with the advice to cast the key.

**Test.** `test_Q11` in `tests/defects/test_sql.py`.

**Cost.** Those frames need a cast.

**Who tried to break it.** A second engineer, who did not write it, tried twenty more offsets and keys, which were right or refused, and 3,000 random
frames. Those found [a median that counted months](two-windows-with-wrong-values.md), and a large table showed [missing
rows](a-range-missed-rows-with-no-key.md).
