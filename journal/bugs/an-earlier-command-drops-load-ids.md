# An earlier release's command drops the ids of the loads

**How it showed.** After an upgrade, a host that still had the last release's `ballpark` made a backup, with no word. After its restore, a load that was sent again counted twice: 200 rows for 100. A restore by that command does the same.

**Found by.** A tester of the operator's tools.

**Cause.** That command leaves out the fields of a backup that it does not know, and [the ids](../../crates/write/src/backup.rs) are among them.

**Fix.** Both ways to a restore without ids are refused. The cluster knows the old `restore` by the id of its load. And `restore` refuses a backup that has no ids, unless it is
given `--without-load-ids`. A warning was tried first, and a script does not read one.

The old `backup` is not refused. Its request is the same as that of the release after it, which keeps the ids, and a backup with every row is better than none.

**Test.** `test_a_backup_or_a_restore_by_a_command_that_drops_load_ids_is_refused` in `tests/defects/test_remnants.py`. It imitates the old command.
