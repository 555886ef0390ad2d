# KI10: a restore gave a table a shard key

**Found by.** A model tester of the operator's tools.

**How it showed.** A table with no shard key was given a primary key, and was restored from a backup. The key's first column, a boolean, had become its shard key. So all its rows fall into two partitions, and that column can never be dropped.

**Promise.** A table from a backup has its columns and keys as saved (docs/versions.md).

**Cause.** `load_of` in crates/ballpark/src/client/backup/restore.rs names no shard key, and a load that creates a keyed table then takes the key's first column.

**Fix.** A restore's load takes no shard key that it does not name.

**Test.** `KI10` in tests/defects/test_operators_again.py. Its control has no primary key.
