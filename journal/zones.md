# Zones, and repair that grows with the cluster

**The problem.** Placement knew only hosts. With 512 partitions of three copies, the loss of 20 of 200 hosts takes every copy of some partition 37% of the time, by arithmetic.

## Placement

A partition's homes may repeat a zone only so often, and the same rule picks stand-ins among the workers that are up. So loads, masks, compaction and repair all spread
without knowing of zones. The other options failed on paper.

| Question | Option | Why not |
|---|---|---|
| A worker with no zone | All such workers are one zone | The first worker to be given a zone would get a copy of everything. |
| | **It is a zone of its own host** | Chosen. Without zones the rule then says nothing new. Eight workers on seven hosts were started on the folders of the build before, and no copy moved. |
| Zones of unequal size | Always span as many as can be | The first worker of a third zone would get a copy of everything. |
| | Span two, and otherwise be even | Three like zones would not bear the loss of two. |
| | **Span those that can bear it at twice the average load, and always two** | Chosen. |
| Who enforces two zones at a commit | The catalog's rules | They cannot know which zones are up, and so would stop all writes with one of two down. |
| | **The delivery** | Chosen. It tries every worker of the other zones, and fails if one answers but is full or cannot fetch. |

A silent home is replaced from its own zone, and each try of a paused worker takes 3 s. So after one such failure the whole zone is pinged at once. With 15 of 45 workers paused,
the next INSERT took 4.5 s, in one run.

## The catalog's mirrors

Seven members over three zones are 3, 2 and 2, so both quorums of four outlive any zone. A set of seven could not be had from zones of 9, 1 and 1, and there it has three members.
Two zones allow no set with both quorums in either. Half in each keeps the write quorum, and after a minute the set moves into the zone that is left.

So a write quorum can lie in one zone while workers of the other are up: when that zone's members are down, or it has just come back. The rows of a load were then in both zones and its entry in one.

| Option | Outcome |
|---|---|
| A write quorum of four of the six | Writes stop with either zone, which is all that a second zone is for. |
| **Send the log to one worker of another zone too** | Chosen. It counts towards no quorum, so the proof is untouched. A coordinator asks every worker for its mirror, and so finds it. |

While no worker of the other zone can keep the log, a change is in one zone, like its rows. To lose that zone and the catalog before the other is back loses it. No design that takes writes then can do better, since
it has no other disk to write to. The cluster does not answer without it unasked: the zone that is left is no read quorum.

## Repair

Repair ran 32 segments at once in the whole cluster, in the order of their partitions. Now each receiver has a queue of its own. When a zone of 15 of 45 workers was killed,
one pass sent 259 segments to all 30 that were left. The gain in time was not measured, since processes that share one machine cannot show it. Senders have a budget too, or a hundred new workers would swamp four old ones.

**One lost worker still reaches only as many receivers as it had partitions**, about eight of 400. Scattering its segments further was not built. They have only sixteen senders, so it could gain
a few times at most, and each segment would have to move a second time to rejoin its partition.

Repair first dropped a holder as soon as enough others had the segment. With one of two zones full, retiring a worker of it then left 11 of 32 segments in one zone. The others must now span two.

## What the fault suite found

A coordinator that was cut off with its zone still reached three hosts, and so did not count as isolated. An UPDATE that it had begun kept its client for the whole cut, 68 s.
It now sends writers away if it reaches a minority of the workers, and another coordinator reaches more or the catalog is out of reach.

All runs were of seed 1, on three cores of a very busy machine, and on a barely optimised build.

| Scenario | Load average | Outcome |
|---|---|---|
| `zones` | 23 to 101 | Failed `no_writer_starves`, for the reason above. |
| `zones`, with that mended | 110 to 166 | No violation. |
| `several_workers`, twice | About 100 | **Failed `reaches_exact`** both times: two exact-only queries ran out of time. Workers that were alive fell silent for over a second, and each silence ended an attempt. |
| The same, with `--crowded` taken from the workers | 187 to 229 | No violation. |

Twelve workers on three cores are started with `--crowded`, whose background threads get only idle time, and that machine had none. [The network's threads waited for a lock that one of those had](bugs/a-crowded-worker-fell-silent.md).
