# A rollback dropped a table that another client had corrected

**How it showed.** A transaction made a table, another client's UPDATE, DELETE or ALTER of it was acknowledged, and ROLLBACK dropped it and reported success.

**Found by.** An engineer who tried to break [the fix for tables](a-rollback-and-a-race.md).

**Cause.** A table counted as untouched if it had no receipt of another's load. Corrections have no receipts.

**Fix.** The transaction notes the table's mark after each of its own changes (`OwnTable`), and drops it only with that mark and no retention. The history's corrections
since a change began are counted, and one is taken for its own only if that change was a correction that ended well and changed something.

**Test.** `test_a_rollback_drops_a_table_that_it_has_corrected_*` and `test_a_rollback_takes_nobody_elses_correction_*` in tests/defects/test_lake.py.

**Cost.** If the transaction's own correction is cancelled but takes effect, its table stays, and ROLLBACK says so.

**Who tried to break it.** A tester who did not write it saw the table stay after another's UPDATE and ALTER. In 26 transactions that made a table, tried their
own changes on it and outlasted the history, ROLLBACK still dropped it. No race was tried.

Another rolled back some 70 tables after their history had lapsed, with and without an ALTER or INSERT through another
coordinator, and others after a `--replace`, a `sync`, an `undo`, a DELETE and renamings. Just those that another had changed stayed, with an error. In 150 races with an UPDATE, the 16 that were acknowledged kept their table.

A third saw the table dropped when the other client's UPDATE landed during a DELETE of the transaction's that found no row, or after one that was cancelled.
Both are mended, as above. A fourth raced another client's UPDATE with 11 kinds of the transaction's own change, some of which changed nothing, failed or were cancelled.
All 114 tables with an acknowledged UPDATE stayed, and the other 37 were dropped. Without the mend, 29 of 55 such tables were dropped.
