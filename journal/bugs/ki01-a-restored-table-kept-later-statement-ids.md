# KI01: a job that was run again on a restored table did nothing

**Found by.** A model tester of the operator's tools.

**How it showed.** A table was backed up, and then replaced by a `CREATE OR REPLACE` with a `statement_id`. It was dropped and restored from the backup, and the jobs since were run again under their ids. The replacement was acknowledged as "created t with 1 row", and the table kept the backup's rows. `ADD COLUMN` and `ADD PRIMARY KEY` did nothing either, while the `INSERT` and the `DELETE` between them took effect.

**Promise.** A table from a backup has the ids of its loads and statements as saved (docs/versions.md). docs/http.md says instead that the id of an `ALTER` stays used for good, but not that of a `CREATE OR REPLACE`.

**Cause.** `History::repeated` in crates/catalog takes a `Subject::NewTable` as done while any table has that name, and a `Subject::Table` for ever. A restore only adds the backup's ids.

**Fix.** Once a table is restored, one entry frees the ids of the statements on its predecessors, and brings back the backup's. The first form of this freed them beforehand, so a restore that failed left an undropped table open to repeats (KK01). That of a `DROP` or a renaming (KK03) stays used, since its repeat would take the restored table.

**Cost.** One more entry for each restored table.

**Test.** `KI01` in tests/defects/test_operators_again.py. Its control does not run the job before the restore.
