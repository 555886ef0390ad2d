# A statement after a missing semicolon was dropped

**How it showed.** A script had `COMMIT` with no semicolon, and then an `INSERT`. psql ended with 0 and said nothing, and the row was not stored. So it was after `BEGIN`, `ROLLBACK`, `SET`, `RESET`, `RELEASE` and `DEALLOCATE`.

**Found by.** A tester of the clients.

**Cause.** The PostgreSQL server answers those itself, and knew them by their first words.

**Fix.** Each is read to its end (`postgres/session.rs`), and anything more is a syntax error.

**Test.** `test_a_statement_after_a_missing_semicolon_is_not_dropped` in `tests/defects/test_drivers.py`.

**Cost.** Some rare forms that used to be ignored, such as `SET XML OPTION`, are refused.

**Who tried to break it.** Nobody yet.

The same tester found that `READ ONLY` is accepted and has no effect. That was not changed, and [the guide](../docs/clients.md#postgresql) says so.
