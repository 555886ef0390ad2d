# ROLLBACK succeeded after a DROP

**How it showed.** Over PostgreSQL, `BEGIN; DROP TABLE t; ROLLBACK` reported success, and the table was gone. Only a notice had
warned of it.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Drivers begin transactions unasked, so only changes of rows are refused in one.

**Fix.** A ROLLBACK fails if there is a change that it would have had to undo. The table is still gone, since there are no
transactions.

**Test.** `test_a_rollback_drops_no_table_` in tests/defects/test_lake.py.

**Cost.** A driver that rolls back after a CREATE that it never committed sees an error.

**Who tried to break it.** A second engineer, who did not write it, rolled back 14 kinds of change. Views, grants and new tables stayed, though with the error. [They are now taken back or refused](a-batch-that-failed-half-way.md).
