# KD01: a restore took the retention of an earlier table

**Found by.** A model tester of the fixes for taking changes back.

**How it showed.** A table with a retention of three days was dropped. A new one of that name, with none, got 28 days, and was renamed and dropped. A `RESTORE` under its first name gave it the earlier table's retention, which deleted 24 days. The last release keeps them all.

**Promise.** A restored table has the retention that its name last had (docs/versions.md).

**Cause.** `belongings_after` in crates/catalog/src/past/state.rs takes the table that was last dropped under the name for its last bearer. A later one may have left the name by a renaming.

**Fix.** [A restore no longer looks to another table of the name](a-restore-revived-a-retention.md): it keeps the table's own retention, or has none.

**Test.** `KD01` in tests/defects/test_taken_back_again.py.
