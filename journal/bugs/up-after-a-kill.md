# `cluster up` skipped a node that had just been killed

**How it showed.** On a busy machine, `kill -9` of the coordinator and then `cluster up` left it stopped. The workers that were
started waited for it until the command gave up.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A node counts as running while its lock is held, and the last threads of a killed process hold it for a while.
`cluster start` waited for that, and `cluster up` did not.

**Fix.** It waits up to 5 s for each node whose process has been killed or has ended.

**Test.** `test_up_starts_a_node_that_was_killed_and_has_yet_to_let_go_of_its_files` in tests/defects.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, killed every node and ran `cluster up` at once, eight times, and none was skipped. **With SIGTERM [some were](up-after-a-stop.md).**
