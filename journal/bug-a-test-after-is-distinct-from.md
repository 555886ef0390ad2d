# `a IS DISTINCT FROM b IS NULL` tested only `b`

**How it showed.** It was true for some rows, where in DuckDB it never is.

**Cause.** The parser takes all that follows `IS DISTINCT FROM` for its operand. An AND or an OR was lifted out of that, but not another IS.

**Fix.** It is lifted too.

**Test.** `test_a_test_after_is_distinct_from_is_of_the_whole` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** Nobody yet.
