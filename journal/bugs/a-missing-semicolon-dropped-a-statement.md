# A statement after a missing semicolon was dropped

**How it showed.** A script had `COMMIT` with no semicolon, and then an `INSERT`. psql ended with 0 and said nothing, and the row was not stored. So it was after `BEGIN`, `ROLLBACK`, `SET`, `RESET`, `RELEASE` and `DEALLOCATE`.

**Found by.** A tester of the clients.

**Cause.** The PostgreSQL server answers those itself, and knew them by their first words.

**Fix.** Each is read to its end (`postgres/session.rs`), and anything more is a syntax error.

**Test.** `test_a_statement_after_a_missing_semicolon_is_not_dropped` in `tests/defects/test_drivers.py`.

**Cost.** Some rare forms that used to be ignored, such as `SET XML OPTION`, are refused.

**Who tried to break it.** A second engineer, who did not write it, sent about 130 statements of these kinds, some with another after them, to this build and the one before. No change was dropped after any of them. `SET ROLE` or `SET NAMES` with no value takes a `COMMIT` after it for one. Some valid forms are now refused, such as `SET CONSTRAINTS a, b IMMEDIATE`, `SET x FROM CURRENT` and `RESET TRANSACTION ISOLATION LEVEL`.

The same tester found that `BEGIN READ ONLY` was accepted, and then wrote. It now refuses each change: `test_a_read_only_transaction_changes_nothing`.

A second engineer, who did not write it, sent some 45 statements and sequences in such a transaction, with comments, savepoints, chains and after errors. None wrote, and reads went on. But `SET TRANSACTION READ WRITE`
did not lift it, so a `CREATE` after that, which ran before, was refused. Now it does, and `SET TRANSACTION READ ONLY` has its effect too: `test_set_transaction_says_*`. A tester who did not write it set that mode inside and outside transactions and before an error, and it never outlasted its transaction.
