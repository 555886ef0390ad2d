# KE09: a restore opened a table that had taken a closed table's name

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** A backup had an open `pay` and a closed `wages`. `pay` then took the place of `wages`, and was later dropped or replaced. Once its versions had run out, a restore of `pay` was open to everybody.

**Promise.** A restore never opens what was closed (docs/backups.md).

**Cause.** `possible_names` in crates/write/src/access/restored.rs leaves out the names that the backup has closed, even if their tables have gone since.

**Fix.** The catalog records each pair of an old and a new name, with its last version (`catalog/past/renamings.rs`), and a restore goes by all the names that those lead to. So it also closes no table for an unrelated one's sake.
A record of each table's last name would be exact, but would grow by one for each build of each dbt model, for good.

**Cost.** A checkpoint ends with up to 20,000 pairs. A later table of the same name that was renamed and closed closes the restore too. For a backup from before the record begins, every closed name of the schema counts, now also those that the backup has closed.

**Test.** `KE09` in tests/defects/test_restores_of_forgotten_tables.py.
