# H08, S30: a query over bounds froze its coordinator

**How it showed.** Two psql queries with a slow window over a subquery's `_low` column silenced a coordinator of two cores, long after their clients had left.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The part of the query around the subquery ran on a thread that serves the network, and nothing could stop it.

**Fix.** It takes a turn and a sandbox like any small exact-only query (`exact/local.rs`), with the same means of stopping windows and dear functions.
The user's `statement_timeout` covers it.

**Test.** `test_H08`, `test_S30`, and the timeout in `tests/defects/test_runaways.py`.

**Cost.** A sandbox for each such query, about a millisecond. It waits its turn, and gives way to queries with estimates.

**Who tried to break it.** A second engineer, who did not write it, cancelled a dear function there, and compared some 940 queries over bounds with DuckDB. [One was wrong, and another took 3 GB](the-part-around-bounds-had-its-own-rules.md).
