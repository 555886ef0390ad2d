# One wrong clock pruned a backup's versions

**Found by.** A model tester of the operator's tools.

**How it showed.** After one backup by a clock that was 40 days behind, the next pruned every version before it (JO12). A clock that was ahead did the same at once.

**Cause.** The command's clock alone dated a version, and said what was old.

**Fix.** A version has the later of the command's time and the cluster's, and the present is the earlier. Both may be one machine's. So a time before an earlier version's dates nothing, and the present counts as at most two days after the last backup.

**Test.** `JO12` in tests/defects/test_kept_and_restored.py, the tests of clocks in tests/defects/test_pruning.py, and those in pruning.rs.

**Cost.** After a longer pause, pruning catches up one backup later. If every clock jumps ahead and stays there, the second backup believes it: nothing tells that from a pause.
