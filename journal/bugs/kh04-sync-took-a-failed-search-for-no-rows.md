# KH04: `sync` doubled a copy when its search for the rows failed

**Found by.** A model tester of the clients and connectors.

**How it showed.** A synced table was rewritten by `CREATE OR REPLACE TABLE t AS SELECT * FROM t`. The next `sync --merge-schema` loaded every file again and exited 0, if a new file had a new column. So did any `sync` whose search met its user's `statement_timeout`.

**Promise.** `sync` loads each file once, and a copy needs one `load --replace` first (docs/loading.md).

**Cause.** Since the fix of KD04, `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs takes every error that is not transient for "no such row". The conditions name the load's columns, so an old file's row is sought with `fee IS NULL` in a table that has no `fee`.

**Fix.** Rows are compared by the columns of the table that have values in the files, and a search that fails ends the `sync`.

**Test.** `KH04` in tests/defects/test_cut_clients.py.
