# A failed batch, or a ROLLBACK, left its changes

**How it showed.** Over PostgreSQL, `DROP TABLE t; SELECT nope` failed and left the table dropped. So it was for any change before a failure in one message or before
one Sync, and an `executemany` that failed half way counted twice when it was run again. After `BEGIN`, CREATE TABLE AS, GRANT and views outlasted
the ROLLBACK (promise D37).

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** To PostgreSQL's clients each of those is a transaction, and here every change takes effect at once.

**Fix.** `postgres/transaction.rs` judges each change by its plan, and no longer by its words. One that only adds (a table, a view, an INSERT's rows) runs, and is
taken back by a failure or a ROLLBACK. The catalog drops such a table only if nobody else has loaded it. Any other change runs only as the last of
its batch, and never after `BEGIN`. If it is not known whether that last change happened, nothing is taken back. Whatever stays is named in the error.

**Test.** `test_a_batch_that_*`, `test_a_message_that_fails_`, `test_a_transaction_that_is_rolled_back_` and `test_a_rollback_drops_no_table_` in tests/defects/test_lake.py.
The last two replace `test_a_rollback_does_not_seem_to_bring_back_a_dropped_table`, which relied on an empty table's DROP running in a transaction.
It is now refused, and a ROLLBACK that leaves something must still fail.

**Cost.** Two DROPs, GRANTs, UPDATEs or DELETEs in one message or batch are refused, and so is `DROP TABLE t; CREATE TABLE t ...` if there is a `t`. GRANT and
the DROP of an empty table or a view need autocommit. A change is planned twice. There is no isolation, and a coordinator that is killed takes nothing back.

**Who tried to break it.** A tester who did not write it sent some 35 batches, with other verbs, comments, COMMIT and BEGIN in the middle, and had another
client load, replace, rename and drop the new table. Those held, though another's UPDATE of the new table does go with it. But [a rollback could drop
another's table, and a cancel could leave a change](a-rollback-and-a-race.md).
