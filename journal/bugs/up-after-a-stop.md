# `cluster up` skipped a node that had just been asked to stop

**How it showed.** A plain `kill` of some nodes and then `cluster up` left them stopped. It returned as if the cluster served, or waited for a coordinator that never came.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [It waited](up-after-a-kill.md) only for processes that had been sent SIGKILL, or had ended.

**Fix.** It also waits for a node that has SIGTERM or SIGINT pending, or whose log says `stopping`. After 30 s it fails, and says why.

**Test.** `test_up_starts_a_node_that_was_asked_to_stop_*` in tests/defects/test_catalog.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it sent SIGTERM to three nodes at random and ran `cluster up` at once, many times, and all came back.
But [a quiet log misled it](up-and-a-quiet-log.md).
