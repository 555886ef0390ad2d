# KK01: a restore that failed let a statement run twice

**Found by.** A model tester of the fixes to rights, restores, `sync` and links.

**How it showed.** A job ran `CREATE OR REPLACE TABLE t` under an id, and more rows came. The table was dropped, its restore failed on a damaged backup, and `UNDROP` brought it back. The job was sent again, ran again, and the later rows were gone. A `DROP COLUMN` likewise took a newer column of that name.

**Promise.** A statement that is sent again under its id counts once (docs/http.md), and `UNDROP` leaves the ids as they were at the drop (docs/versions.md).

**Cause.** The fix of [KI01](ki01-a-restored-table-kept-later-statement-ids.md) frees the ids before any rows are loaded (`none_since_backup_of` in crates/ballpark/src/client/backup/restore.rs), and by the table's name. Nothing gives them back to the dropped table.

**Fix.** [The ids are freed](ki01-a-restored-table-kept-later-statement-ids.md) only once the table is there.

**Test.** `KK01` in tests/defects/test_restores_syncs_and_links.py. Its control makes no restore. It passes on 242eba6c.
