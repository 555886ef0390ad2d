# D14: a witness that was rolled back with the catalog vouched for it

**How it showed.** A load had two witnesses. One was put back with the catalog, and the other was down. Answers lacked the load, even when the
coordinator's own disk and those of other workers were current.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only the witnesses knew of the load, and all hosts but one had answered.

**Fix.** Once a change is witnessed, and before it is acknowledged, its version and fingerprint are synced in the folder of every coordinator in reach, and of
workers on up to seven hosts (`cluster/witness/marks`). One that was away is told when it returns. While any node's mark is not in the log, the
coordinator answers and commits nothing, and says which workers to start. `--trust-catalog` gives the change up, and clears the marks.

**What no fix can reach.** Take hosts A, B and C, and two runs.

1. The cluster is stopped. It is started without B.
2. The cluster is stopped, and the disks of the catalog, the coordinators and A are snapshotted. It is started without C, takes a load, and is stopped.
   The snapshots are put back. It is started without B.

At the last start, every disk that is up holds the same blocks in both runs, and every process is new. ([Copies of the files](bug-d14-a-folder-put-back.md) can be told.)
So whatever the nodes do, they do the same in both.
In the first, every partition has two copies in reach, and the third promise requires an answer. In the second, that answer lacks the load.
The only other way out is to refuse the load, or the start before it, for want of C. That is again a cluster that stops for one machine.

Not counting a witness that has restarted is the choice to wait in both runs. It was set aside: after any loss of power, one machine that does
not come back would keep the cluster down, and of 400 there is always one. The second run takes the loss of both copies of a load, one of them
silently, and of every other record of it. When B returns the coordinators stop with `catalog_forked`, and no file has been removed.

**Test.** `test_D14_any_node_*` and `test_D14_a_load_that_every_witness_*` in tests/defects/test_catalog.py. The second run is
`test_a_load_is_not_missed_when_*[file_system]`, which is expected to fail. The test of a fork in `rollback.rs` says that every disk that is up is as old as the catalog. It
now removes the marks too, or that would be untrue and there would be no fork. So does the test in `catalog.rs` of what plain etcd would do. Their assertions are the same.

**Cost.** Each acknowledgment waits for one more round of calls and syncs, after the mirrors: for a slow worker, at most 0.5 s. Each node's folder has one more
file. The node protocol is version 11.

**Who tried to break it.** A tester who did not write it killed, paused and stopped nodes at random under writes and reads through two coordinators, on both
catalogs, and emptied or rolled back the catalog, with a worker down or the coordinators' folders gone. None of 2,267 answers lacked any of 2,265 acknowledged
rows, and the cluster always served again. The argument above first said that equal bytes make equal disks, and the tester showed that [a copy can be
told](bug-d14-a-folder-put-back.md).
