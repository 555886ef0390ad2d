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

## W09: a witness that had slept ended the wait

**Cause.** One witness that had kept running made a start warm, since it would have been told of every change. One that was paused or cut off had not been.

**Fix** (`witness/contact`). A worker notes a pause of its own of half a second, or an announcement that goes unanswered for as long, until a coordinator that serves sends it the marks.
Meanwhile it vouches only for its own disk: the start is warm if the witnesses that have kept running are a read quorum by themselves.

**Test.** `test_W09_*`, with its steps and timing as they were.

**Cost.** Take three hosts. If the coordinator's machine and one worker restart while a second worker stays down, the start now waits for that one, or for `--trust-catalog`. If only the processes were lost, it does not.
With one worker down and the other two running, nothing changes.

**SE03 again.** The same rule does not reach it, since no process outlives either run above. Waiting beside every new disk is the only rule that does, and it fails
`test_SE03_a_loss_of_power_that_costs_one_disk_needs_no_operator` by construction. The second run loses both disks that had the load, and the first loses one disk. So the first still wins, and nothing was built.
