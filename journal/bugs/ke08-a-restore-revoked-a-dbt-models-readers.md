# KE08: the restore of a dbt model revoked its newer readers

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** A model was built, granted to `ada`, backed up, built again and dropped. Its restore took her grant from the model's name, though she could read it both in the backup and until the drop. The command said so.

**Promise.** A restored table keeps the readers who have it in the backup and in the cluster (docs/backups.md).

**Cause.** `restore_readers` in crates/write/src/access/restored.rs follows the table to `NAME__dbt_backup`. That name keeps the grants of the first build that used it, and no later grant reaches them.

**Fix.** With [what the first fixes of rights missed](what-the-first-fixes-of-rights-missed.md).

**Test.** `KE08` in tests/defects/test_closed_too_far.py.
