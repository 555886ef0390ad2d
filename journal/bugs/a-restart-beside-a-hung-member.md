# `cluster restart` still took a serving cluster down

**How it showed.** It did if a catalog member was hung and not dead, or if a worker was down in a cluster with one copy or one host.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** A node counted as present if its process ran, and one host could always be down.

**Fix.** Every member must answer before one is restarted. With no second copy, no worker may be down.

**Test.** `test_a_restart_takes_down_no_cluster_*` in tests/defects/test_catalog.py.

**Cost.** One read of each member before each is restarted, and a call to each worker before a coordinator is.

**Who tried to break it.** A tester who did not write it restarted three healthy clusters, which went through, and was refused beside a paused member and beside
a dead worker on the one host. But with one copy and a paused worker the coordinator was restarted, and served no more.
Workers are now asked too, and the test has that case.

A second tester restarted clusters of two copies beside a paused worker, on two hosts and on three, and beside a paused coordinator. Each went through and answered rightly afterwards.
Over a running cluster of 255d56e the restart is now refused and the cluster answers on, where it had been left waiting. The refusal blames a worker, and does not name the protocol.
