# A view of columns told of deleted values

**Found by.** A model tester of the clients.

**How it showed.** Its reader found a deleted value to the last digit, from `rows_read` (JC20).

**Cause.** Such a view was taken to hide no row, so filters skipped files by ranges that still covered deleted rows.

**Fix.** While its table's files hold deleted rows, it gets the barrier of any other view. Only stopping the skipping would not do, since intervals rest on the same ranges.

**Test.** `JC20` in tests/defects/test_clients_and_rights.py.

**Cost.** Readers who may not read the table get only exact answers from it, from a `DELETE`, `UPDATE` or upsert until those rows are purged.
