# KI15: a restore took the deleted keys of one that had failed

**Found by.** A model tester of the operator's tools.

**How it showed.** An admin deleted a table's deleted keys between two backups. A restore of the first failed, or was killed and given up as the manual says. The second was then restored, and had the first's deleted keys. A load of such a key was acknowledged and passed over, where the original took it.

**Promise.** A table from a backup has its deleted keys as saved (docs/versions.md).

**Cause.** `stage_tombstones` in crates/ballpark/src/client/backup/restore.rs stages them under a key that goes only by the table's name and the ids of its loads. Giving a restore up does not drop them, so they also keep their room for good.

**Fix.** The id of a table's load, and so that key, goes by the segments of its deleted keys too.

**Open.** Those of a restore that is given up keep their room.

**Test.** `KI15` in tests/defects/test_operators_again.py. Its control has no restore that fails.

**The test was changed.** It named no version, and so finished the failed restore of the first one, as the command said. It now names the second, and still fails without the fix.
