# A change that was never acknowledged can stop a rolled-back cluster

**The problem.** Pause most of the witnesses, and make a change, so that only the others mirror it. Kill every node, put back an older catalog, and start the
coordinator with the witnesses that were paused. They are a read quorum, and its answers are right. When one of the others returns, every query gets `catalog_forked`
until an operator starts the coordinators with `--trust-catalog`. c173364 does the same on three workers.

**Why it stops.** Take workers A, B and C, and two runs. In both, C is down while a change is made, and afterwards the catalog and the coordinator's folder are put back, and the cluster
serves from B and C.

1. B is paused. Only A mirrors the change, and it is never acknowledged.
2. A and B mirror it. A dies before it is sent the mark, and the change is acknowledged. B's file system is put back with the catalog, as in [D14](d14-a-witness-rolled-back.md).

When A returns, every disk holds the same in both runs. In the second, A's mirror is the last record of an acknowledged load. To discard it lets the sweep remove that load's files, and to
set it aside and go on gives answers that lack the load. Stopping costs only time. So with these disks, it is the only answer that is safe in both.

| What would tell the runs apart | Why not |
|---|---|
| Take the read quorum's word, as Raft does when it truncates a log | That is sound only if no witness is ever rolled back unseen, and the second run is that case. |
| Go by A's mark | An acknowledgment does not wait for the mark of a worker that is dead or slow, so its absence proves nothing. |
| Wait until the write quorum has synced the mark too | It makes a second round of syncs part of every commit. Nor is it enough: with B, C and A all up, A may miss its mark, and B and C may both be put back. It would only narrow the second run. |

The first run takes a rollback of the whole catalog in the moment in which a change is on some mirrors and not on a quorum, and those mirrors down at the next start. `--trust-catalog` ends the stop and loses nothing that was acknowledged.

**Test.** `test_a_mirror_with_a_change_that_was_never_acknowledged_*` in tests/defects/test_catalog.py plays the first run, and the way out.
