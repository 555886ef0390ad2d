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
