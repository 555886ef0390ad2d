# H26, S22: `statement_timeout` skipped CREATE TABLE AS

**How it showed.** A SELECT that failed with `timeout` ran for ever under CREATE TABLE AS or INSERT.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only statements that return rows were raced against the limit. Nor did the others notice a client that was out of reach.

**Fix.** The query inside is treated as any query, in both respects. Storing its rows is not cut short, so `timeout` always means that nothing changed.

**Test.** `test_H26`, `test_S22`, and INSERT in `tests/defects/test_runaways.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried endless queries under CREATE TABLE AS, in the VALUES of an INSERT and under EXPLAIN ANALYZE. Each timed out and left the nodes idle.
