# Keeping a thousand workers answering

## The problem

With 16 billion events on 1,024 one-thread workers and 256 cores, 200 analysts drove the output to zero, and 60 had a p99 of
7.3 s ([the earlier account](a-thousand-workers.md#overload)). A limit on rounds in flight had been added, but not tried there.

## What a round cost, besides its rows

Found by reading one round's path with the sizes of that cluster in mind. All five went in together, in `df9556d`, so **we
do not know what each is worth alone.**

| What | At that size | Now |
|---|---|---|
| Each owner of a shuffle pulled from each sender | 16,384 calls for each side of each round | Small parcels ride up the merge tree: 1,536 calls |
| A round was limited by all the bytes that moved, as if the coordinator had to hold them | `top_carriers` moves 800 MB, so it went to exact a pair at a time: 27 s | Limited by the replies that reach the coordinator: 5 rounds, 3.8 s |
| Every task listed every segment of every lookup, each with its holders | 1,024 segments in each of 512 tasks | A digest, and the list only if the worker asks |
| Holders were named for each segment | 73,000 lists for each round | Once for each lot |
| A merging node merged on its one computing thread | Each of 16 replies could wait for a task to end | Threads of its own |

The machines of the two runs differ, and the later ones were perhaps twice as fast, which accounts for some of the 27 s.

## A model an eighth of the size

8 machines of 4 cores, 128 workers, 64 partitions and 2 billion events give each machine the load that it has in the large
cluster, at a seventh of the price. Slices were held to the large cluster's 32,000 rows by a switch that was never committed.

**Who gets the cores.** A light query that took 0.05 s alone took 0.35 s under load, and over half of the processors' time went to
runs to exact. A background thread leaves an urgent one nine tenths of a core, but here there were four to each core. Their class
was changed from outside, in this order, for 60 to 75 s each. Seconds to usable:

| Background threads | Mix p50 | Mix p99 | Greatest backlog |
|---|---|---|---|
| Nice 10 | 0.57 | 2.68 | 19 |
| **Only idle time** | 0.35 | 1.71 | 15 |
| Nice 19 | 0.55 | 2.52 | 18 |
| Nice 10 again | 0.77 | 3.25 | 14 |

I had expected the weight to be what mattered, and so nice 19 to do as well. The idle class also gives way at once when an urgent
thread wakes. But it gets nothing on a machine that something else keeps busy, so it is only for workers that are started with
`--crowded`.

**A reserved share.** The independent check then found that even nice 10 could leave a run to exact without a round for 59 s. So a
background stage that has waited 3 s now takes a turn ahead of everything (`4669e0c`). At first turns could take a fifth of each
coordinator's time. With three coordinators and a backlog that is half of all the time, so it became a tenth. That was reasoned, and not
measured apart.

**Slices.** Workers' core-seconds for the headline, and megabytes that `top_carriers` moves until it is usable:

| Rows in a slice | Headline to usable | To exact | `top_carriers` |
|---|---|---|---|
| 128,000 | 1.8 | 17.9 | 152 |
| 32,000 | 1.5 | 27.8 | 101 |
| 8,000 | 3.0 | 52.4 | 39 |

Finer slices would shrink the first round, and lose it all again afterwards. The first rounds keep 32,000, and a query that is
usable begins again with 128,000, silently, as one that is resumed does. It repeats the little that it had read.

## What the model missed

At 16 billion `price_against_market` took 80 s and 1,277 core-s to exact, five times what the model gave. An owner cut its right side
into portions by the size of the parcels, though their rows fold to a small part of that. The portions were too many to keep, so
every round indexed them all again. Cut by what is left after folding (`5d7c1ec`), it took 19 s and 550.

## The outcome

On the 256 cores, 200 analysts got 6.4 answers a second for eight minutes, and none failed. The headline's p99 was 4.0 s. But the
mix's was 7.6 s, all of it `price_against_market`, and the runs to exact piled up to 208: they need some 170 cores, and were left 90.

On 512 cores, with faults, the backlog stayed under 45 and the median was 0.7 s. I began that run a minute after the load, and the
compaction of the tariffs fell inside it, in three steps. New segments make every worker fill its directories again, and the stall at that moment made the p99 8.8 s.
It was not run again. **An index should outlive a compaction, which changes no row**, and should take an appended load without starting afresh.
[That came next](editions.md). [The report](checks/runs-on-separate-machines.md) as it was at `3774a30` has these runs, and the one at `8e22be8` has the earlier ones.

At `721aa98` the same run began, as before, just after the load, and failed in a new way: compaction filled the disks.
It had 165,000 segments of events to merge. We do not know why the earlier run was spared. It was not the loads' new budget of memory, which changes nothing on machines of that size.
Two mends suggest themselves. Upkeep should merge only where the holders have room, and a cache that cannot write should keep a lookup's segments in memory.
[Both were made](a-full-disk.md).

## Fewer barriers in a shuffle

`price_against_market` waited for up to seven stages before it was usable: a survey, and then twice the right side, the left and the meeting. One task
now sends both sides, and there is no survey where both are folded, one of them by the join key alone, since no key can then be hot (`f98ffd5`).
On the model, with one machine of the eight 10x slower, one run each:

| | Tasks | Alone, median of 14 | Among 200 analysts for 75 s: median of 22 | The longest | The headline's median |
|---|---|---|---|---|---|
| Before | 253 | 0.66 s | 9.4 s | 37 s | 1.9 s |
| After | 190 | 0.55 s | 8.3 s | 19 s | 2.5 s |

That is less than I had hoped for. Under that load the 28 cores were too few for either build, so the last three columns are mostly queueing.

## What a turn is worth

A turn was one stage, however small. Under `max_step` a round may be a hundredth of the usual, and the independent check saw such queries get one round
every 2 to 6 s. A turn is now worth a full round's processor time, and a query spends what is left of that on its next rounds (`f98ffd5`). Beside six
busy analysts on two cores, one such query took 11 s where it had taken 16, in one run each; but that load was too light to starve it as the check's did.

## Not built

- **Sampling partitions**, so that a round need not visit them all. Hot keys and extreme rows lie in nearly every one, so it needs
  two fractions for each group.
- **Splitting a hot key into strata of its own.** Lanes that are mostly one key make every partition read 20 pairs. On paper that is
  twice the rows that the other lanes need, and no more.

## The cancel that seemed to leave work behind

On 1,000 workers of one host, 0.66 cores were once in use from 2 to 3 s after a cancel. Sampled every half second on 300 workers, the
use fell from 3.5 cores to 0.02 within 1.5 s, and then rose to between 0.3 and 0.55 every 3 s. That is the period at which an idle
node gave its memory back, so I blamed that, and a node now waits for 12 s of quiet first.

**That was at best a part of it**: bumps of up to 0.4 cores remained. A profile of all 300, from 1.8 to 6.8 s after a cancel, had no
sample in any computing thread. It was all timers that wake a process to find nothing to do: those of HTTP/2 connections, and of the
loops that tidy. So no query's work goes on, but a thousand idle processes are not free. On the 64 machines, 200 queries that were using some 90 cores were dropped at once, and from 2 to 3 s later no machine used over 0.08.
The longer wait stays, since it spares the
next query from faulting the pages in again.
