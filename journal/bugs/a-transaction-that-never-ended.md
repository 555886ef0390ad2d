# D37: what a transaction had made outlasted its connection

**How it showed.** psycopg, with autocommit off, ran `CREATE TABLE n AS ...` and closed without a COMMIT. The table stayed. So it did when a coordinator that
was stopping sent the connection away, and the COMMIT then failed.

**Found by.** The check of the promises.

**Cause.** [Only a ROLLBACK](a-batch-that-failed-half-way.md) took back what came after `BEGIN`.

**Fix.** The end of the connection does too, as in PostgreSQL.

**Test.** `test_a_transaction_whose_connection_ends_*` in tests/defects/test_lake.py.

**Cost.** A script that never commits no longer keeps the tables and views that it makes. A coordinator that is killed still takes nothing back.

**Who tried to break it.** A tester who did not write it ended transactions with nine forms of COMMIT and closed the connection. All that was committed stayed,
as did rows that another client had inserted or loaded. But another's UPDATE, DELETE or ALTER of the new table went with it, as it did at a ROLLBACK.
