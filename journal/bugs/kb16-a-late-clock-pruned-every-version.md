# KB16: one backup by a late clock had the next prune every earlier version

**Found by.** A model tester of the clients and connectors.

**How it showed.** Of four backups within seconds, the third ran with its clock 40 days behind. The fourth pruned the first two, and exited 0.

**Promise.** A version is pruned only once the one after it is 30 days old (docs/backups.md), and a clock that jumps changes nothing.

**Cause.** `prune` in crates/ballpark/src/client/backup/versions.rs believes a list's `made`, even where that is before the `made` of the version that it follows.

**Fix.** With [the clock that pruned a backup](one-clock-pruned-a-backup.md).

**Test.** `KB16` in tests/defects/test_connectors.py.
