# `a IS DISTINCT FROM b IS NULL` tested only `b`

**How it showed.** It was true for some rows, where in DuckDB it never is.

**Found by.** The engineer who tried to break [Q18](q18-two-precedences.md).

**Cause.** The parser takes all that follows `IS DISTINCT FROM` for its operand. An AND or an OR was lifted out of that, but not another IS.

**Fix.** It is lifted too.

**Test.** `test_a_test_after_is_distinct_from_is_of_the_whole` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, put a dozen more tests and operators after it. One was wrong: `a IS DISTINCT FROM b IS NULL =
false`. Such a comparison is lifted too, and has `test_a_comparison_after_such_a_test_is_of_the_whole_too`.
