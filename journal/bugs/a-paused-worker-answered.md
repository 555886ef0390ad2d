# A test's paused worker may still have answered

**How it showed.** `test_a_commit_or_a_sync_that_waits_for_a_worker_runs_out_of_time_and_changes_nothing` failed once in CI: its `COMMIT` ended with `outcome_unknown`, not with its time limit.

**Cause, by reading.** A commit begins only after a worker has confirmed its copies during that very attempt, and a commit that has begun is never cut short. So the one worker must have
answered after the test had paused it, and then stopped before it could witness the entry. `outcome_unknown` is the right answer to that.
The harness's `pause` sent SIGSTOP and returned. Linux wakes one thread to take that signal, and the others run until that one has had a core, which on a crowded host takes longer than the request does.

**Fix.** `pause` returns once no thread of the node can run. The test, its limit and the system are unchanged. The failure itself was not reproduced.
