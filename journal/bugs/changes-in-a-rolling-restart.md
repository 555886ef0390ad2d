# A rolling restart failed statements and undos

**How it showed.** On two hosts, statements and restores ended with `outcome_unknown` while a worker restarted. An `undo` was cut off by a coordinator that was stopping.

**Found by.** A tester of the operator's tools.

**Cause.** A definition waited one second for its witnesses. A stopping coordinator refused only POST, so it began a DELETE or a PUT and did not wait for it.

**Fix.** Any change but one of layout waits through the first 8 s of a lack of witnesses. A stopping coordinator refuses all but reads, cancels and steering, and `ballpark undo`
then asks another.

**Test.** `test_a_definition_waits_for_one_of_two_workers_*` and `test_a_coordinator_that_is_stopping_begins_no_undo_*` in tests/defects/test_operations.py.

**Cost.** When hosts are really gone, the first statements learn so after 8 s, not one. A worker of two that takes longer to restart still fails them.

**What was left.** That slower restart, which [is mended](a-slow-restart-on-two-hosts.md).

**Who tried to break it.** A tester who did not write it restarted two workers and two coordinators five times, under 379 loads, long loads, undos, backups,
restores and drops. None failed, and the counts were right.
