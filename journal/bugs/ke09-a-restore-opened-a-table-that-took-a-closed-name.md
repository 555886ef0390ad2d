# KE09: a restore opened a table that had taken a closed table's name

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** A backup had an open `pay` and a closed `wages`. `pay` then took the place of `wages`, and was later dropped or replaced. Once its versions had run out, a restore of `pay` was open to everybody.

**Promise.** A restore never opens what was closed (docs/backups.md).

**Cause.** `possible_names` in crates/write/src/access/restored.rs leaves out the names that the backup has closed, even if their tables have gone since.

**Fix.** Open.

**Test.** `KE09` in tests/defects/test_restores_of_forgotten_tables.py.
