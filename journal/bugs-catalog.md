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
