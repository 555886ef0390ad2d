# KB23: after a `RESTORE` or `UNDROP`, an undone replacement left no record of files

**Found by.** A model tester of the clients and connectors.

**How it showed.** A synced table was restored, or dropped and brought back. A later load replaced its rows, and was undone. The rows came back, and the record of their files was empty. The next `sync` loaded every file again and exited 0, so rows counted twice. With a primary key it fails with `duplicate_key` instead.

**Promise.** Replaced rows come back with the record of their files, and `sync` loads each file once (docs/loading.md, docs/versions.md).

**Cause.** A restored table has a new id. `attempt_undo` in crates/write/src/correct/undo.rs seeks that id in the oldest snapshot, finds none, and has `files::without` begin from an empty record. No revision has the files that came with the restore.

**Fix.** The record begins as the table had it just before its first revision. It costs nothing.

**Test.** `KB23` in tests/defects/test_connectors.py.
