# KB19: `sync` doubled a table that had been cleaned up

**Found by.** A model tester of the clients and connectors.

**How it showed.** A synced table was rewritten by `CREATE OR REPLACE TABLE t AS SELECT * FROM t WHERE id <> 1`. The next `sync` loaded every file again and exited 0, so every other row counted twice. If the row that is left out is of a later file, it refuses.

**Promise.** `sync` loads each file once (docs/loading.md).

**Cause.** A replacement forgets the table's files. `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs then refuses only if the table has all of three rows of the first file.

**Fix.** It looks for early rows of the first, the middle and the last file, and one match refuses. A copy that has none of those nine rows is still taken for another table, and a table that has one by chance needs one `load` first.

**Test.** `KB19` in tests/defects/test_connectors.py.
