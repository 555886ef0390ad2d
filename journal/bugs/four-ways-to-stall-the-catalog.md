# W46, and three leads: a catalog that stalled

**Found by.** Model testers of the core and of the operator's tools, by reading. Each was then shown on real processes.

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| W46: a damaged member blocked a cold start. | Its trial of etcd counted as passed after 5 s. | The trial goes on until etcd has started or ended, the others have a quorum, or ten minutes are over. | A large database is read twice in full. | quorums `W46` |
| A coordinator far from etcd committed nothing beside a busy one. | It lost every race for the next version. | After eight, it asks the others to hold back for two of its attempts. | Their commits then pause, for 2 s at most. | far_coordinator |
| After new credentials, a catalog that had stopped catching up just after a checkpoint refused every mirror as forged. | The checkpoint had the new signature, and the entries after it the old. | No checkpoint is put before an entry of an earlier key. | The first checkpoint after new credentials comes a history later. | catalog `new_credentials` |
| A replica whose disk had failed stayed in the set of an idle cluster. | Only a failed write of its mirror counted. | The leader asks the members for their disks' health. | Seven small requests a second. | sick_witnesses |
