# Q18: a `//` changed how other operators bind

**How it showed.** `id | 4 & 2` changed its value if the query had a `//` anywhere. `2 ^ -a ^ 2` was also grouped from the right.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Such a query is parsed in the parser's dialect for DuckDB, whose precedences are not DuckDB's.

**Fix.** That grammar is now used with PostgreSQL's precedences (`sql/grammar.rs`). Powers are grouped from the left.

**Test.** `test_Q18` in `tests/defects/test_sql.py`, and `test_numbers_are_duckdbs` in `test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, mixed `//` with forty other operators and tests. All bound as in DuckDB, but for
[an IS after IS DISTINCT FROM](a-test-after-is-distinct-from.md), in either grammar.
