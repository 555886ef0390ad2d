# A restore gave up on a backup with many views

**How it showed.** With some hundreds of views that read something closed, `restore` ended with "does not answer" before any table, however often it was run.

**Found by.** A tester of the operator's tools.

**Cause.** It came with [the placeholders](a-restore-let-a-loader-widen-a-view.md). One request commits them all, and the client gave a request 6 s at most.

**Fix.** Each step of a restore is waited for as long as its coordinator shows signs of life, as a load is.

**Test.** `test_a_restore_waits_for_a_step_that_takes_long` in `tests/defects/test_operations.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, restored 500 views of a closed table, which took 14 s. All came back. No node failed meanwhile.
