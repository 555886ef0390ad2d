# A stand-in for slow holders

**The problem.** With 20 slow machines among 400 and two copies, 2.4 of 1,024 partitions have no fast holder, and every round of every query waits for those.

| Option | |
|---|---|
| Pass those partitions over | The round would be lopsided. Heavy keys may lie just there. |
| Hedge to any worker, which fetches what its task needs | It loses the race while it fetches, and is then taken for slow itself. |
| A further copy, in the catalog | It outlives the coordinator and serves all of them. But it needs a commit, a rule for when to drop it, and agreement on who is slow, for what is only a guess about speed. |
| **A copy in another worker's cache** | Chosen. It is fetched in the background, and used only by stages all of whose files it has. |

The stand-in is the worker that repair would choose, so coordinators that agree on who is slow choose the same, and it fetches once.

**A wrong guess.** The first version counted a partition as slow once stages had found it so for 3 s with no gap of 2 s. But slow stages are just those that begin far apart, and its test took 82 s.
It now goes by how long each worker has been found slow, which the roster knew already.

**Limits.** The cache has 4 GiB, and whole segments are fetched. So a partition of over 2 GiB gets no stand-in, which rules out the wide tables of a 60 TB cluster, though not their projections.
Fetching only the columns that are read would lift that. A partition that is dear by its own rows looks like a slow holder, and is copied in vain, once a minute at most.

**A storm, and the cap.** On 40 saturated machines, of which two were slow, queues made healthy workers seem slow too: 743 stand-ins were chosen in 150 s, and each worker
fetched up to 3 GB. So a coordinator gives stand-ins to one partition in 64 at most, or to two. That bounds the harm, but false ones can take the places of true ones.
