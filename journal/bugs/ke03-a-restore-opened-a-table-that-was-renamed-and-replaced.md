# KE03: a restore opened a table that had been renamed, closed and replaced

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** `pay` was backed up, renamed to `wages` and closed. `wages` was then dropped, or replaced by a copy of itself. Once its versions had run out, a restore of `pay` was open to everybody.

**Promise.** A restore never opens what was closed (docs/backups.md).

**Cause.** `restore_readers` in crates/write/src/access/restored.rs follows a table by its id, through its kept versions alone.

**Fix.** With [what the first fixes of rights missed](what-the-first-fixes-of-rights-missed.md).

**Test.** `KE03` in tests/defects/test_renamed_and_restored.py.
