# SE01, SE02, SE03: ways round the wait of a cold start

**Found by.** [A model tester of that wait](../checks/finds/cold-start.md). Each showed as a count of 1,000 after 1,005 rows were acknowledged.

| Id | Cause | Fix | Cost |
|---|---|---|---|
| SE01 | Only a coordinator that was starting waited, and not one that had been paused. | The wait follows any doubt. | After a lapse that no coordinator can vouch for, with every witness restarted and one down, it waits. |
| Found by reading | Any worker that had kept running ended the wait, though it was retired, or no witness and so told nothing. | Only a witness does, on its own disk. | A large cluster waits if all its replicas restart with the coordinators, and one stays down. |
| SE02, W10 | A change was acknowledged by newcomers of whom no earlier worker knew. | It needs one earlier worker, or the retirement of one (`witness/handover`). The joining is then noted in the marks, so nobody needs that worker again. No checkpoint passes it meanwhile. | With every earlier worker down, new ones take no change until an operator retires the old. |
| SE03 | A witness counted as heard by its name. | A log that has lost entries is not believed while most witnesses' hosts are on empty or copied folders, unless all are copies. | To lose or copy the catalog and most of those disks takes `--trust-catalog`. |

The message names the workers, says why a quorum is not enough, and what to do.

**What is left of SE03, and why.** Take hosts A, B and C, and two runs.

1. The power fails, and B's disk dies of it. All start, B on a new disk.
2. C dies, and the file systems of the catalog and A are snapshotted. A load goes to A and B. All stop, the snapshots are put back, and all start, B on an empty folder.

Every disk and every process is the same in both. The first is an ordinary fault, which must need no operator, so the second is answered too. It takes the loss of both disks that had the load.
To wait whenever a disk is new was weighed, and so was to excuse only a clean stop. Both keep the cluster down in the first run.

The same holds with B on an old copy in both: in the first run, its dead disk was restored from a backup.

**What was tried.** A cold start waited if one witness could not vouch for its disk while another had missed a change. That caught the second run whenever a change lay between C's death and the snapshot,
on three hosts and on five. But three existing fault tests then stayed down: in each, one folder is put back after another worker has missed a load. So it was taken out.

At first the rule wanted an empty folder among them, so that a cluster that was copied whole would start. A witness on an old copy then still ended the wait.
One witness on its own disk shows that the cluster was not copied whole, so that is enough too, if the coordinator is on a copy. Without that last condition,
two cases of `test_D14_any_node_that_was_told_*` stayed down, though a coordinator's own marks said that nothing was missing.

A cluster that has acknowledged nothing yet is exempt from SE02's rule, so that a first worker which fails cannot block it. A rollback that far has no table to answer from.

**Tests.** tests/defects/test_cold_starts.py. The tests that the wait had masked now keep a witness running, and `power.rs` begins with a start that is not trusted.
