# A key of a ROLLUP could not begin with a parenthesis

**How it showed.** `GROUP BY ROLLUP((n // 5) * 5)` was a syntax error. So it was in `CUBE` and `GROUPING SETS`.

**Found by.** A tester's random queries.

**Cause.** The parser takes any `(` there for the start of a list of keys.

**Fix.** A key that goes on after its parentheses is given another pair before it is parsed (`enclose_keys` in `plan/sql/parse.rs`).

**Test.** `test_a_key_of_a_rollup_*` in `tests/defects/test_functions.py`.

**Cost.** One more pass over a statement's tokens.

**Who tried to break it.** A tester who did not write it compared some 20 queries with DuckDB and the build before: lists of keys, tuples, comments, `GROUPING` and tables called `cube`. None was wrong or newly refused.
