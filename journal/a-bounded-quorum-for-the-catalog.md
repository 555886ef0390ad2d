# A bounded quorum for the catalog's mirrors

**The problem.** On twelve workers with two dead, the loss of one coordinator's machine made the other coordinators refuse every query, though each
segment had all its copies and etcd had its quorum (T01). A change was acknowledged once any two hosts had mirrored it, so a coordinator that doubted the
catalog had to hear from all hosts but one. Among 400 machines, two are always down.

**The options.** Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Believe an etcd quorum, or a majority of the coordinators | All three members can be put back together, and the silent coordinator may be the one that acknowledged the lost change. |
| Do not wait for workers that have been away for a while | Unless the log forbids it, they can come back, witness a change and die again, and the rollback hides all of that. |
| A majority of the first seven hosts in the first partition's ranking | It needs no new format. But every join, retirement and growth reshuffles that ranking, and dead hosts keep their places until they add up to a majority. |
| **Members that the log names, changed by joint consensus** | Chosen. Only an entry changes the set, so the safety argument is short (it is at the top of `cluster/witness`), and dead members are replaced. |

Seven members bear three failures at once. Five would bear two, which is just the case that was reported. The set shrinks to the hosts that are up, down to three,
so five hosts that die one at a time still take loads on the last two. Below five hosts the quorums would be the same as before, so no members are named.

**The cost.** A change is sent to seven mirrors, side by side, where it was sent to three. Its latency was not measured. If four members fail within a minute,
changes stop until one returns or they are retired, where any two hosts used to do. That is the price of any bounded read quorum: the write quorums must all meet it.
With a third of the machines lost at once it happens about one time in six, and some partitions have then lost all three copies too. The catalog's format is 15.

**Tests.** `tests/defects/test_quorums.py`, and a unit test in `witness/hearing.rs` that tries every write quorum against the readers through four changes of the set.

Three scenarios of the fault suite ran once, on seed 1, side by side on four cores of a machine with a load average over 110, and on a barely optimised build.
`outgrown_catalog` and `replacement` had no violation. `outages` failed `reaches_exact` once: a shuffled join had read 69% when its 60 s were up, of which it had waited
about 20 s in outages. It was still advancing, and no coordinator had logged a wait for its quorum. It was not run again.

**A second try** killed members of an eleven-worker cluster under writes, put back an old or empty catalog with no marks, and started the stale workers first. No read lacked an acknowledged
change. But some runs [stopped on a change that had never been acknowledged](bugs/a-fork-by-an-unacknowledged-change.md).

## The rules in force

These details were taken over from the manual, and are later than the text above.

At a **cold start**, when no witness that answers has been running since the cluster last served, a quorum is not enough: all their disks could have been rolled back.
The coordinator then waits for every host, or with five or more for the whole replica set. To go on without one, start it once with `--trust-catalog`.
A witness that comes on an empty folder ends the wait. But if the catalog and most of the witnesses are on empty or copied folders, it takes their former disks, or that flag. Copies need neither if the cluster was copied whole, or a coordinator still has its own folder.

The leading coordinator chooses the replica set on distinct hosts and [across the zones](zones.md), and logs each `new replica set`. It replaces a member that is retired, or has been down or had a bad disk for a minute. It replaces those whose disks are full if loads would otherwise stop.
While fewer than seven hosts are up the set is smaller: a change then needs half of it, rounded up, and a coordinator more than half.

The coordinators, and workers on seven hosts, also note how far the log has been acknowledged, in the file `catalog-marks`. So a catalog that is
rolled back together with a mirror waits too, unless all those files are as old or out of reach. A worker whose folder has been put back from a copy
of its files notices that, and its word does not count until it has been in a serving cluster.
