# P04, H20: a query older than the history failed at any fault

**How it showed.** A query that had outlasted `--history-seconds`, on segments that were since replaced, failed for good with `snapshot_gone` when a worker was restarted.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** It took files that the history no longer listed for removed, though the sweep spares those of running queries.

**Fix.** A query that is held up has the workers asked for its replaced segments (`cluster/copies/whereabouts`). It fails only if its snapshot has left the history,
and all workers say that they lack one of them. If a worker is silent that was never known to have it, that one is given a minute.

**Test.** `test_P04_*` in `tests/defects/test_promises.py`, and `test_H20_*` in `test_liveness.py`. `test_P09_a_query_whose_files_no_worker_has_*` shows that files which
are really gone still end the query.

**Cost.** A new call between nodes, made only while a query is held up. An old query whose last holder stays silent waits, as in any outage.

**Who tried to break it.** A second engineer, who did not write it, showed that such a query cannot be resumed once its coordinator is lost. That [has been fixed since](a-reader-that-was-forgotten.md).
