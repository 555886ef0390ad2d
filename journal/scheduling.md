# Scheduling: when to hedge, and who goes first

A round is a barrier, so its slowest task sets the time to usable, and two hundred analysts share the
workers. Three things were tried both ways. The switches are in commit 919c2b8 (`BALLPARK_TRIAL`), and were
removed in a315bdc.

**How it was measured.** One 32-core host, 8 workers, three copies, 30 million events, the first five queries
of the mix with `until` 3% (at this size 1% means exact). The scheduler was built at opt-level 1. The host
was crowded with other work throughout, with a load average of 70 to 340, so absolute times mean little and
a p99 of 250 queries is mostly that noise. To cancel what can be cancelled, each variant had its own
coordinator, and all ran **at the same time on the same workers**, taking queries in turn.

## Hedging delay

A task is late after *patience* times the median of its round's finished tasks, scaled by its cost, plus
20 ms. Seconds to usable; two runs, of about 300 and 250 queries for each variant.

A random worker is paused for 1.5 s in every 3 s:

| Patience | Mean | p90 | p99 | Tasks that were hedges |
|---|---|---|---|---|
| never hedge | 0.48, 0.49 | 1.27, 1.26 | 2.22, 1.74 | 0% |
| 5 | 0.41, 0.36 | 0.89, 0.73 | 2.77, 1.51 | 5%, 4% |
| **2** | **0.37, 0.33** | **0.77, 0.67** | 2.36, 1.25 | 11%, 14% |
| 1.2 | 0.37, 0.36 | 0.93, 0.74 | 2.30, 1.39 | 17%, 18% |
| 2, forgetting who is slow | 0.37, 0.35 | 0.79, 0.68 | 2.13, 1.23 | 13%, 15% |

One worker runs for 5 ms in every 50:

| Patience | Mean | p90 | p99 | Tasks that were hedges |
|---|---|---|---|---|
| never hedge | 0.25, 0.29 | 0.45, 0.62 | 0.77, 1.33 | 0% |
| 5 | 0.25, 0.29 | 0.47, 0.63 | 0.80, 1.38 | 1%, 1% |
| **2** | 0.25, 0.30 | 0.48, 0.59 | 0.91, 1.58 | 7%, 10% |
| 1.2 | 0.25, 0.30 | 0.49, 0.55 | 0.85, 1.69 | 16%, 17% |
| 2, forgetting who is slow | 0.30, 0.32 | 0.62, 0.67 | 1.13, 1.46 | 13%, 14% |

Hedging is what helps against a pause: without it, p90 is the 1.2 s that the transport takes to give up.
Against a worker that stays slow, the guess that hedging would help too was wrong. Remembering who is slow
does all the good there, and hedging adds nothing, and was a little worse at p99 in both runs. Patience 2 is
kept for its mean and p90 under pauses. **The p99 column does not separate the variants**, and should be
measured again on a quiet machine.

## A ration of hedges

The first version hedged whatever was late. Under overload much is late, and hedges add to the overload. With
200 queries sent at once, three runs each, alternating:

| | Tasks that were hedges | Workers' core-seconds a query |
|---|---|---|
| No ration | 37%, 41%, 38% | 0.37, 0.37, 0.35 |
| **A burst of 48, then 1 in 20 tasks and 4 a second** | 9%, 7%, 7% | 0.33, 0.27, 0.28 |

Under pauses the ration cost nothing that could be seen: p90 was 0.35 s with it and without.

## Who goes first

Queries that are not yet usable, against none having priority, side by side while 24 others ran to exact
without a break. Two runs of about 75 queries each:

| | p50 | p90 |
|---|---|---|
| **Not yet usable first** | 1.18, 1.20 | 1.76, 1.81 |
| Order of arrival | 3.29, 2.52 | 3.98, 3.74 |

Among those that are not yet usable, oldest query first against tasks in order of arrival. These cannot run
side by side, so bursts of 200 alternated. Mean and p99, in seconds:

| Pair | **Oldest first** | Order of arrival |
|---|---|---|
| 1 | 7.1, 9.7 | 4.1, 5.1 |
| 2 | 2.6, 3.7 | 4.3, 5.7 |
| 3 | 3.2, 4.2 | 6.3, 9.6 |
| 4 | 6.5, 10.1 | 7.0, 9.8 |
| 5 | 6.3, 8.9 | 7.5, 10.1 |
| 6 | 6.3, 9.1 | 9.2, 11.7 |

Oldest first had the lower mean in five pairs of six. In a burst the p99 is the time to do all the work,
which no order changes, so its differences here are the host's. Shortest first was not tried: it trades the
tail for the mean, and the tail is the target.

## Both again, on a quiet host

The switches are in commit 33a3a0f, and were removed in 8146b08. The setting is that of
[the tail under faults](the-tail-under-faults.md): 400 million events, a slow worker, and another failing. Each variant
had one run of about 415 queries at 5ab241b, and the one that we kept had three. Seconds to usable:

| | Mix p90 | Mix p99 | Headline p99 | Longest | Hedges |
|---|---|---|---|---|---|
| **Patience 2, oldest query first** | 0.91, 0.87, 1.02 | 2.07, 1.73, 1.95 | 2.07, 1.11, 1.82 | 3.2, 2.4, 3.7 | 1.2 to 1.9% |
| Patience 1.3, and half the slack | 0.87 | 1.94 | 1.28 | 3.4 | 7.6% |
| Patience 5, and twice the slack | 0.90 | 2.02 | 1.72 | 9.0 | 0.5% |
| Least work done so far goes first | 0.94 | 1.87 | 1.39 | 3.0 | 1.8% |
| Background jobs in the same queue, after urgent ones | 1.31 | 2.72 | 2.48 | 3.9 | 3.7% |

Only the last lies outside the spread of the first at p99. The tail is made of tasks that have no other copy to go
to, and no delay helps those. Patience 2 stays: 1.3 hedges five times as much for no gain that shows, and 5 had the
longest wait of all. **What matters in the order is that an urgent job never waits for a background one to end.**

### All at once

200 queries sent together, one run each at 5ab241b:

| Order among urgent tasks | p50 | Headline p99 | Mix p99 | Hedges |
|---|---|---|---|---|
| **Oldest query first** | 8.1 | 15.2 | 15.1 | 25% |
| Order of arrival | 8.0 | 10.3 | 14.9 | 21% |
| Least work done so far | 10.1 | 14.1 | 18.8 | 38% |

Those hedges were a mistake of that commit, which exempted them from the ration whenever the late worker looked slow.
In a burst, queues make many look slow. Since df86cc5 they are rationed again, and a task whose worker is neither
slow nor silent is hedged only onto an idle thread. Then 100 queries at 100 million events, on eight cores of a crowded
host, three runs each in turn. Hedges were 5 to 9% of tasks. Since the host's speed swung, times are shares of the run's p99:

| | p50 | Headline p99 | Mix p99, s |
|---|---|---|---|
| **Oldest query first** | 0.57, 0.54, 0.50 | 1.00, 1.00, 1.00 | 10.3, 6.1, 8.1 |
| Order of arrival | 0.75, 0.66, 0.75 | 0.91, 0.82, 0.84 | 7.6, 9.6, 8.7 |
| Least work done so far | 0.60, 0.63, 0.65 | 0.93, 0.93, 0.93 | 10.6, 10.2, 9.8 |

The mix's p99 is the time to do all the work, and no order shortened it. The others buy the headline a tenth or so by
making the heavy queries last, and cost the median more than that. Oldest first also admits a few queries at a
time, in effect, so we tried no separate admission here. **Only less work makes a burst faster:** 9.1 s at 45b40ca. That holds for a
few workers. On a thousand, too many rounds at once did lower the output, and 8607095 limits them.

## How long a slow worker is remembered

A record used to fade with a half-life of 8 s. A worker that had been cut off looked up to 50 times slower, and still 4
times slower 12 s later. The half-life is now as long as the worker has been found slow, from 1 to 8 s. In the
simulation, one that was cut off for 5 s is used in the first round after it is back, and one that stays slow is tried
in at most 20 rounds in two minutes. A worker less than 1.5 times slower counts as no slower.

## Task size

Packing to 120 ms instead of 60 sent 12.2 tasks a query instead of 14.4, and raised the median from 0.24 s to
0.33 s (one calm run, 105 queries each). It stays at 60.

## The merge tree

With 300 workers on 30 simulated hosts, 256 partitions and 30 million events (commit 919c2b8), a coordinator
sends 16 tasks a round, and their merging nodes about 250. The headline was exact in 0.6 to 1.3 s warm. A
four-round join took 1.6 to 2.0 s calm, 1.5 to 2.5 s when a host of ten workers was paused in mid-query (six
times), and 1.5 and 1.9 s when one was killed, always with the same answer. Two seconds after ten clients
hung up, the 301 processes used 0.17 cores, from 9.4; idle they used 0.06.

Partitions that share no holder cannot be packed, so at this size nearly every partition is a task of its own
in every round, however little it reads.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Among other queries

Queries that are not yet usable are *urgent*. They go oldest first, but a user with few queries waiting goes ahead of one with many (`scheduler/fairness`). The rest run in the *background*, on threads that
yield to urgent ones (`scheduler/pool`). One that is 10 s old and has starved for 3 s on a saturated cluster takes a turn ahead of all (`scheduler/scatter/reserve`).
A task or an exact-only query that runs for long stops standing in the way of other users. A resumed query keeps its age, which no wall clock decides.
On a busy cluster, the small rounds of `max_step` are [read several at a time](small-rounds-and-backlogs.md).

A plan shares what earlier ones worked out about each partition, and a task names a long list of segments by its digest. So a query costs its coordinator
in proportion to the partitions, and [hardly to their segments](a-catalog-of-productions-size.md) (`catalog/partition`, `query/task/digests`).
