# A DROP inside a transaction lost its table

**How it showed.** The check of the promises ran `BEGIN; DROP TABLE t; ROLLBACK`, and the rows were gone. So were a column's.

**Cause.** Only INSERT, UPDATE and DELETE were refused in a transaction.

**Fix.** So are ALTER TABLE, and the DROP of a table that has rows. What loses no rows still runs, since drivers open transactions
unasked, and [a ROLLBACK then fails](bug-a-rollback-that-undid-nothing.md).

**Test.** `test_nothing_that_loses_rows_runs_in_a_transaction` in tests/defects/test_lake.py.

**Cost.** Such statements need autocommit.

**Who tried to break it.** Nobody yet.
