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

## The rules in force

These details were taken over from the manual, and are later than the text above. [One judge of peers](one-judge-of-peers.md) has since decided who is slow.

### Slow workers

A round waits for every partition, so that a slow machine can make an update late, but never lopsided. Four things keep it from setting the pace, and none needs an operator.

| When | Then |
|---|---|
| A task is late | It is *hedged*: its partitions are also sent to their other holders, and the first reply counts. |
| A worker is 2.5 times slower than another | It gets only what nobody else can do, and is tried again now and then. Under a merge tree, a coordinator hears of each reader whether it was slow or well. |
| Every holder of a partition has been slow for 3 s | Another worker fetches the partition into its cache, and is then asked too. The coordinator logs that it `gets a stand-in`. |
| All but one have been slow for 5 s | The same, from the fast holder, but it is asked only if that one fails or slows too. The partition `gets a spare`. None is made while over a tenth of the workers, and more than one, are slow. |

A *stand-in* counts as no copy, and is forgotten two minutes after it was last needed. It fetches segments only while its coordinator has a round out. Spares aside, a coordinator gives one to at most one partition in 64, or to two, and to none of over 2 GiB.
With larger partitions, keep three copies, so that few of them have only slow holders.

A worker's urgent task that sleeps, for the disk, a slow peer or a lock, lends its core to the next. `BALLPARK_LOG=ballpark_query::task::course=debug` has workers log what each urgent task of over a second spent its time on.
