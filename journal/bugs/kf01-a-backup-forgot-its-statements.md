# KF01: a backup forgot the statements that define tables

**Found by.** A model tester of the fixes of statement ids.

**How it showed.** A `DROP TABLE t` ran under an id, and another `t` was made. The cluster was backed up and restored. Sent again under its id, the `DROP` took the new table. A `CREATE OR REPLACE` ran a second time, and wiped later rows. The original cluster knew both as repeats, and the restored one knew an `UPDATE`.

**Promise.** A change that is sent again under its id counts once (docs/http.md), and ids come from a backup as they were saved (docs/versions.md).

**Cause.** crates/write/src/backup.rs saves each table's receipts, but not the records of crates/catalog/src/statements.rs.

**Fix.** Open.

**Test.** `KF01` in tests/defects/test_fixes_of_ids.py.
