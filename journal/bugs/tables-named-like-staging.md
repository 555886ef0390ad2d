# A table named like a staging table was left out of backups

**How it showed.** A table named `x (loading y)` was silently missing from a backup, and one named `..` could not be restored.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Nothing kept users from such names.

**Fix.** They are refused for a new table or view, and in a rename. [One that has such a name already](older-tables-named-like-staging.md) is backed up.

**Test.** `test_no_table_has_a_name_that_a_backup_cannot_keep` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried a view, IF NOT EXISTS, a rename, a load and a replacement, which were refused, and near misses of the name, which were backed up and restored.
