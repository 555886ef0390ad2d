# OB04, OB05, OB12: full disks under the catalog, its members and its mirrors

**Found by.** [A model tester of the operator's tools](../checks/finds/operator.md). The last row was a lead.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OB04 | With no inodes left, `DROP TABLE` failed. | The spare held only bytes. | It holds empty files too, which are rationed in the same way. |
| OB12 | Beside full witnesses, changes took effect and ended with `outcome_unknown`. | Loads used up the mirrors' spares, and no coordinator knew. | Each mirror says what it has left. A change is refused beforehand unless a write quorum has its share. Full members are replaced while the set still has room to change. |
| OB05 | etcd's members exited at the next change, and at every start. | Nothing was set aside for them. | The blocks beyond the database's end are allocated at each start, and a start on a full disk is given some spare room. |
| | A new worker on a full disk panicked, with an empty log. | The error could not be printed. | It exits plainly, and `cluster up` says that the disk is full. |

**What is left of OB05.** etcd writes a new file after every 10,000 requests, and exits if it cannot. The member has become that etcd, so nobody is there to make room until it is started again.
A database that a rejoining member receives from the leader has no room allocated.

**Tests.** tests/defects/test_full_catalog.py.

**Cost.** The node protocol is 15. Each mirror and embedded catalog has 68 more files, and each member takes 8 MiB more, or its database's size.

## A start after a clean stop

A clean stop of etcd deletes the next file of its log, 64 MB, so the disk no longer looks full and no spare room was given up. But the start needs all that room again, and logs and other nodes' spares had taken about 1.5 MB of it.
In 7 of 9 restarts of three members on one full disk, one member's trial of its log ran out of room, and it took its sound disk for an empty one. Now and then the restart failed. With 3 MB more, none of 9 did.

So a member whose next file is missing gives up 1 MiB, if the disk has less than about 200 MB free. The price is that four such starts use up its spare, even on a disk that had just enough. A trial that runs out of room for another reason still counts as an empty disk.
