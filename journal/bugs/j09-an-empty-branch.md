# J09: a branch with no reply failed the query

**How it showed.** On over 32 workers, a query that should have said `waiting` failed with "a partial is of another query".

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A merging node that had no reply answered with fresh totals, which keep moments. In the last round the other branches have bare sums.

**Fix.** Totals with no groups merge into bare sums.

**Test.** `test_J09_*` in `tests/defects/test_joins.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, paused half of 36 workers under a nested query, a median and a filter that leaves one row. Each waited, and then equalled DuckDB.
