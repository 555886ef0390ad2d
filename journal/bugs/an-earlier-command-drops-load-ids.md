# An earlier release's command drops the ids of the loads

**How it showed.** After an upgrade, a host that still had the last release's `ballpark` made a backup, with no word. After its restore, a load that was sent again counted twice: 200 rows for 100. A restore by that command does the same.

**Found by.** A tester of the operator's tools.

**Cause.** That command leaves out the fields of a backup that it does not know, and [the ids](../../crates/cluster/src/upkeep/backup.rs) are among them.

**It is open.** That program cannot be changed, so all that a cluster can do is refuse it. That was weighed and not built: the host would then have no backup at all, where it now has every row,
and the runbook's way across formats is a restore by the old command. This release's `restore` warns of a backup that has no ids, and the runbook says to replace the command.

**Test.** `test_a_load_counts_once_after_a_backup_by_an_earlier_releases_command` in `tests/defects/test_remnants.py` is expected to fail. It takes those fields out by hand.
