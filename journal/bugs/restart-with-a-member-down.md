# `cluster restart` with a catalog member down stopped the cluster

**How it showed.** It stopped a second member, which then waited for the first. Queries got `catalog_unavailable` from then on.

**Found by.** A tester of the operator's tools.

**Cause.** It passed over stopped nodes without asking whether the others could start without them. A coordinator with two hosts down was the same.

**Fix.** It asks before it begins, and before each node, and refuses with `nodes_stopped`. Workers that have been retired do not count.

**Test.** `test_restart_stops_no_node_*` and `test_restart_does_not_wait_*` in tests/defects/test_operations.py.

**Cost.** Such a cluster must be brought up before it is restarted.

**Who tried to break it.** A tester who did not write it restarted with a member dead, which was refused, and with one worker of two or three dead, which went
through. But with a member paused, or a worker dead where there is one copy or one host, the restart still stopped a serving cluster.
