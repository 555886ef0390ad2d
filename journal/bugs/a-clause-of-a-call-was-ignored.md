# IGNORE NULLS, FILTER and OVER could be ignored

**How it showed.** `LAST_VALUE(NULLIF(x, 0) IGNORE NULLS)` gave NULLs. `ROUND(SUM(x)) FILTER (..)`, which DuckDB refuses, was of all the rows.

**Found by.** The engineer who tried to break the second round of fixes to SQL.

**Cause.** The parser gives IGNORE NULLS to the call just before it. DataFusion ignores every clause of a call that is no aggregate.

**Fix.** It is lifted to the outer call, and is now read after a column too. A clause on any other function is refused.

**Test.** `test_no_clause_of_a_call_is_ignored` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A second tester tried about 40 placings of such clauses against DuckDB. None was ignored, but for `WITHIN GROUP` on `abs`, `FILTER`
on `GROUPING` and `DISTINCT` in `FIRST_VALUE`, which DuckDB rejects. `LAST_VALUE(1 + abs(x) IGNORE NULLS)` is refused unless its argument is in parentheses.
