# Bugs in the catalog and the nodes

- **No catalog member ever started** (made in 6466c8d, fixed in d477d2a). An edit dropped the branch that starts
  etcd when a member's turn has come. The unit tests of the decision still passed; every test on real members
  hung.
- **A coordinator could follow a rolled-back catalog** (found by reading, fixed in d80e725). It refused a log
  shorter than the one it knew, but accepted it again once other coordinators had made it long enough, and
  would have laid their entries over a history that they did not share. The refusal is now for good. One that
  sleeps through the whole episode still cannot tell.
- **A worker that moved to another host with its disk stopped being a holder** (found while writing the
  Kubernetes manifests, where volumes move; fixed in d80e725). Only a new disk empties a worker now.
- **A gap in the embedded log was taken for its end** (found by reading, fixed in c10c592). With one entry's file lost, a
  coordinator that started afresh answered without the later loads, and would have appended in their place. With the
  checkpoint lost, it founded a new cluster. Both are now `corrupt_catalog`. Losing only the *last* entries could not be seen until the workers kept mirrors.
- **A new cluster acknowledged loads on one host** (c10c592) until a worker of a second had joined. The runbook said to wait,
  but the promise says two hosts. On etcd a load is now refused, unless the coordinator has `--allow-one-host`.
- **A member sometimes took six seconds to rejoin.** `each_member_in_turn_is_wiped_and_returns_as_a_stranger` failed once for want of a
  quorum, and left no logs. Wiping members in a loop showed a stall in 2 of 796 turns, which is enough: `cluster start` returns after
  5 s, and the test then kills the next. In the logs the removal was committed and the addition never answered. Raft drops a change of members
  while the last is unapplied, so a read now lies between the two. After that there was no stall in 1,032 turns, which suggests the cure
  and does not prove it.
- **A catalog on an old disk lost acknowledged loads** if no coordinator outlived the rollback (known and documented; fixed in
  0865f35). See [mirroring the catalog](../mirroring-the-catalog.md).
- **Starting a whole cluster node by node took 26 s** (found by the `blackouts` storm, fixed in 0865f35). `cluster start` waited up to
  5 s for its node to serve, even when that node could only wait for others that the caller had yet to start: three coordinators, then
  two catalog members. We suspected the members' comparing of logs and the workers' back-off, but in the storm's logs the coordinators
  served 1.4 s after the last member started, and each worker in under 0.1 s. It now waits 0.2 s for such a node. With 11 of the storm's 12
  processes killed and started in its order, the first exact answer came after 26.2 and 26.4 s before, and 3.1 and 2.9 s after (load
  average 60 to 73 on 32 cores).
- **Open: a new catalog member once ended as it started**, in one test, at a load average near 50. Its log's last line was no error, and
  the folder was gone before anyone could read the rest. Twelve more starts did not repeat it. `cluster up` now reports how the process
  ended, and its complaint even if another line follows.
- **Writers that raced filled etcd**, and the error spoke of a quorum (fixed in 1fac499 and 8448df3). See [the account](../a-full-catalog.md).
- **A witness read its cluster file at every call** (tidied in 1fac499). A worker now reads it once, as it starts.


**A stopped member lost its port.** A fault test failed once with `catalog-0 needs ports 28593 and 28594, and one is in use`. Nothing recorded who had it. But a
port was claimed only until its node had bound it, so any cluster that started while the member was down could draw it, and a member cannot move.
Ports now stay booked for as long as their cluster's folder is there. A member also waits 5 s, and not 1, in case it was its own dying process. The test is unchanged.

Two more were found by a reader, and never seen to happen:

- **Two copies on one host counted as two.** A segment could be left so when a worker joined while another host was silent. Once moving a sound
  segment had become optional, its real repair could have waited for room for ever. Upkeep now counts hosts.
- **An offer checked only its record's last chunk.** Had all members been rolled back between two chunks, a record without its first could have been
  committed, and no reader could have passed it. A chunk is now stored only if the one before it is there, and a checkpoint checks too. No test covers this one.
