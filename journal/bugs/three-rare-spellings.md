# Three rare spellings were misread

**How it showed.** `SELECT n ISNULL` gave `n`. In `(a, b) = (x OR y, z)` the `OR` left its field. `0x10` was the text `10`, and `- +a ^ 2` was negative.

**Found by.** A tester of the core.

**Cause.** The parser takes `ISNULL` for an alias and `0x10` for bytes. The fields of a tuple were spelled out without parentheses, and a plus hid a power from the minus.

**Fix.** `ISNULL` is `IS NULL`, fields keep together, and both signs bind alike. A hexadecimal constant is refused, since DuckDB and PostgreSQL disagree on it.

**Test.** `test_rare_spellings_mean_what_they_do_in_duckdb` in `tests/defects/test_edges.py`.

**Cost.** A column that is named `isnull` needs quotes, as in both of those.

**Who tried to break it.** A tester who did not write it compared `ISNULL` in lists, conditions and quotes, tuples with `OR`, and signs before powers with DuckDB. All agreed.
