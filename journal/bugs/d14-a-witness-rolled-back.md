# D14: a witness that was rolled back with the catalog vouched for it

**How it showed.** A load had two witnesses. One was put back with the catalog, and the other was down. Answers lacked the load, even when the
coordinator's own disk and those of other workers were current.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only the witnesses knew of the load, and all hosts but one had answered.

**Fix.** Once a change is witnessed, and before it is acknowledged, its version and fingerprint are synced in the folder of every coordinator in reach, and of
workers on up to seven hosts (`cluster/witness/marks`). One that was away is told when it returns. While any node's mark is not in the log, the
coordinator answers and commits nothing, and says which workers to start. `--trust-catalog` gives the change up, and clears the marks.

**What marks cannot reach.** Take hosts A, B and C, and two runs.

1. The cluster is stopped. It is started without B.
2. The cluster is stopped, and the disks of the catalog, the coordinators and A are snapshotted. It is started without C, takes a load, and is stopped.
   The snapshots are put back. It is started without B.

At the last start, every disk that is up holds the same blocks in both runs, and every process is new. ([Copies of the files](d14-a-folder-put-back.md) can be told.)
So whatever the nodes do, they do the same in both.
In the first, every partition has two copies in reach, and the third promise requires an answer. In the second, that answer lacks the load.
The only other way out is to refuse the load, or the start before it, for want of C. That is again a cluster that stops for one machine.

Not counting a witness that has restarted is the choice to wait in both runs. It was at first set aside: after any loss of power, one machine that does
not come back would keep the cluster down, and of 400 there is always one. The second run takes the loss of both copies of a load, one of them
silently, and of every other record of it. When B returns the coordinators stop with `catalog_forked`, and no file has been removed.

**The argument, checked.** An engineer who did not write it looked for a way around each of its steps, and found none.

- *More witnesses, or marks on more nodes.* In the second run C is down, so the load can reach only A, B, the catalog and the coordinators. All but B are put back.
  With n hosts, one is down for the load, one is down afterwards, and the snapshots are of all the rest.
- *A note beforehand.* Whatever the start without C writes is put back with the rest. Whatever was written before the snapshot is in the first run too.
- *Clocks.* The first run can stay stopped for just as long as the second takes.
- *What the kernel knows.* Memory, `/run`, the id of the boot, a file's time of change and its count of links either go back with a disk's snapshot or end with a
  reboot, and both runs may reboot. The test's hard links do change the last two, but to notice that would pass the test and mend nothing.
- *The clients.* One that was told of the load could say so, but the promise is to every query, and the second run may ask through a new client.
- *Giving way.* An estimate or a warning in place of the answer breaks the third promise in the first run, as waiting does.

So one of three must go: answers with one host down, loads with one host down, or this case. The one way out is a counter that no snapshot holds, in a TPM or in
a service outside the cluster, and Ballpark assumes neither. A catalog whose members are not all rolled back together is such a counter.

[The case of a joining](a-mirror-from-before-a-joining.md) has the same form. In the first run A and B stop, and A starts alone. In the second, A is down while C joins and
a load goes to B and C, the catalog and the coordinators are put back, and A starts alone. A was told nothing in either. The first must answer, and the second
must take its load, since only one of its three machines was down.

**The choice.** A right answer comes first, so the answers go, at a cold start only (W09, W10). If no worker that answers has been running since the cluster last served, a starting
coordinator waits for every witness, or for `--trust-catalog`. That costs the third promise's answer in the first run: after a loss of all power, one witness that does not come back
keeps the cluster down until an operator speaks. Of 400 machines, seven are witnesses. What is left is a worker that ran all along and was cut off for the load, while all the others were rolled back.

**Test.** `test_D14_any_node_*` and `test_D14_a_load_that_every_witness_*` in tests/defects/test_catalog.py. The second run is
`test_a_load_is_not_missed_when_*[file_system]`, whose first start without a host has the operator's word. The test of a fork in `rollback.rs` says that every disk that is up is as old as the catalog. It
now removes the marks too, or that would be untrue and there would be no fork. So does the test in `catalog.rs` of what plain etcd would do. Their assertions are the same.

**Cost.** Each acknowledgment waits for one more round of calls and syncs, after the mirrors: for a slow worker, at most 0.5 s. Each node's folder has one more
file. The node protocol is version 11.

**Who tried to break it.** A tester who did not write it killed, paused and stopped nodes at random under writes and reads through two coordinators, on both
catalogs, and emptied or rolled back the catalog, with a worker down or the coordinators' folders gone. None of 2,267 answers lacked any of 2,265 acknowledged
rows, and the cluster always served again. The argument above first said that equal bytes make equal disks, and the tester showed that [a copy can be
told](d14-a-folder-put-back.md).

**Tests that had a cold start without a host** now give the operator's word in their set-up: `power.rs`, the fork in `rollback.rs`, and four in test_catalog.py. One in `rollback.rs` asserts the wait instead,
and one in test_quorums.py keeps a worker running.
