# A cursor went on past the rows of a fetch that had failed

**How it showed.** A `FETCH` of nearly 3 million rows was cancelled while they were sent. The next one gave the last 10, and no error. By the code, a portal that had failed would start again from its first row.

**Found by.** A tester of the clients, in trying the fix by which such a cancel is heeded.

**Cause.** A cursor moves before its rows are sent, and an error does not abort a transaction here as it does in PostgreSQL.

**Fix.** When a message fails, the portals that it took rows from are dropped.

**Test.** `test_a_cursor_whose_fetch_has_failed_*` in `tests/defects/test_drivers.py`.

**Cost.** Such a cursor must be declared again.

**Who tried to break it.** A tester who did not write it cancelled the fetches of a million rows at seven different moments, and went on fetching. No row was skipped. A
cursor outlived another statement's error and a refused `FETCH BACKWARD`. It is dropped if a later statement of the same message as its `FETCH` fails.
