# KB19: `sync` doubled a table that had been cleaned up

**Found by.** A model tester of the clients and connectors.

**How it showed.** A synced table was rewritten by `CREATE OR REPLACE TABLE t AS SELECT * FROM t WHERE id <> 1`. The next `sync` loaded every file again and exited 0, so every other row counted twice. If the row that is left out is of a later file, it refuses.

**Promise.** `sync` loads each file once (docs/loading.md).

**Cause.** A replacement forgets the table's files. `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs then refuses only if the table has all of three rows of the first file.

**Fix.** It looks for early rows of the first, the middle and the last file, and one match refuses. A copy may have none of those nine rows, so up to 1,000 random rows of the table are then sought in all the files (client/load/unseen.rs).
To refuse every table that has rows and no record would need no search, but would stop a `sync` into a table that has other rows.

**Cost.** A first `sync` into a table that has rows scans it once, and reads all the files once more, on the client. A table that has one of their rows by chance needs one `load` first.

**Left.** A copy whose values were all changed has none of the files' rows. One of which under a thousandth is from the files, and not from their beginnings, may be missed.

**Test.** `KB19` in tests/defects/test_connectors.py and test_left_open.py.
