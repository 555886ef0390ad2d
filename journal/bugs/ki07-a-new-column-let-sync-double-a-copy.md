# KI07: a new column let `sync` double a copy

**Found by.** A model tester of the operator's tools.

**How it showed.** A synced table was rewritten by `CREATE OR REPLACE TABLE t AS SELECT * FROM t`, and `sync --merge-schema` was rightly refused. Then a file with a new column arrived. The same command loaded every file again, and exited with 0. The last release does so too.

**Promise.** `sync` loads each file once, and a copy needs one `load --replace` first (docs/loading.md).

**Cause.** `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs looks for the old files' rows by the columns of all the files. Since [KD04](kd04-a-first-sync-looked-for-missing-columns.md), a search that names a column which the table lacks finds nothing. It could leave such columns out.

**Fix.** With [KH04](kh04-sync-took-a-failed-search-for-no-rows.md).

**Test.** `KI07` in tests/defects/test_operators_again.py. Its control's new file has the old columns.
