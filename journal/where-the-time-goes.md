# Where the time goes

## The question

The main job is 40 billion events on 400 machines, with 200 analysts, faults, slow machines and writes.
**How long does each phase take, beside what the hardware allows, and are the machines busy, waiting, or held up by the last of them?**

One host cannot say, since it has neither the cores nor the disk. A tenth of the size, on 40 machines, is the rehearsal, and should have a p99 under 2 s. Each machine has as many rows in both.

The latest runs asked this of `0e8b08cc`:

1. On 40 machines: what is the tail made of now, and do acknowledged writes outlive power cuts of many machines at once?
2. On 400 machines, if 128 workers on one host first bear the same feed: do loading and laying out end within minutes, is the p99 under 5 s, is the exact backlog bounded, and does a cancel stop all work within 2 s?

`1d9c1f0f` [warms every holder, makes fewer spares, and lets a turn be passed](warming-the-other-holders.md). On one host no healthy worker is taken for slow, and partitions are small, so one more question needs the 40 machines:

3. With the same seeds and faults, are the first minute and the p99 better, are there fewer spares, and does a cancel still stop all work?

## The answer

**At full size the p99 was 3.65 s, under the target of 5 s and far from the aim of 1 s. The cancel missed its 2 s on 31 of the 400 workers.** It is one run, of 27 minutes and 377 core-hours.
There were 3,218 queries and no error. Every query's intervals covered at least 95.8%, all 361 exact answers were right, and no write was lost or doubled.

- Loading takes 6 times its limit. Machines **work and wait by turns**, since each part ends with its slowest builder, and its tail is 31 s.
- Laying out takes 12 times its limit. Machines **are busy**, and there is no tail.
- Under the analysts the workers **are 47% idle**. A query's tasks wait for longer than they compute, and the slowest 1% are nearly all the two joins on other keys.

Times are seconds. A phase has the times by which half, 90% and all of the machines had finished. A request has its median, 90th and 99th percentile in the same columns.
A phase's shares are of all the workers' cores, up to the 90%. They leave out the kernel's threads and the platform's agent, which take 2% to 12%. A request's are of its tasks' time on the workers, for the median query.

| 40 billion events on 400 machines | Took | Limit | Half | 90% | Last, or 99% | Computing | Sending | Disk | Stolen | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Generating** | 90 | 41 | 43 | 56 | 90 | 73% | 0% | 0% | 1% | 23% | Slower machines, with the same work. |
| **Loading**, four tables at once | **284** | **48** | 239 | 245 | 276 | 26% | 18% | 0% | 12% | 33% | The workers were nearly idle for some 30 s at the end of each of two parts. The last three machines had less to build, but had generated 1.4 to 2.1 times as slowly, and lost 20% to 32% to their hosts. |
| **Laying out**, first askings included | **150** | **13** | 146 | 149 | 150 | 38% | 21% | 0% | 12% | 16% | All end together. The first askings took 4 to 69 s, by when a fifth was laid out. The rest went at over 200 million rows a second. |
| Seven runs to exact, at once | 16 | 3 | 15 | 16 | 16 | 28% | 6% | 0% | 7% | 54% | All end with the last query, `price_against_market`. |
| **200 analysts**, with faults and writes | 492 | 490 | 485 | 486 | 489 | 30% | 9% | 0% | 8% | 47% | For queries. Two thirds of the nodes' work is in the background: runs to exact, and dealing. |
| Their first 60 s | | | | | | 44% | 8% | 0% | 6% | 36% | Workers wrote 347 GiB, as much as in the other 430 s. |
| **To usable: the mix**, 3,228 queries | | **0.01** | **0.66** | 1.6 | **3.6** | 41% | | | | 59% | Planning is 16% of the wait, the first round 49% and later ones 31%. No worker was the slowest in over 2% of them. |
| `margin_per_lane`, 40% of them | 0.56 | 0.01 | 0.84 | 1.5 | 2.4 | 40% | | | | 60% | Here and below, "took" is of one query on the idle cluster. It reads 17 million rows for 6.4 core-s. |
| `one_carriers_market`, 5% | 1.9 | 0.03 | 1.7 | 3.4 | 5.7 | 32% | | | | 68% | More work: 1.1 billion rows, and 436 MiB moved. It is 39% of the slowest 1%. |
| `price_against_market`, 5% | 1.6 | 0.03 | 2.3 | 3.6 | 10 | 31% | | | | 69% | More work: 18 core-s, and 246 MiB moved. It is 55% of the slowest 1%. By the analysts' clocks its p99 was 5.2 s: the coordinators also count a resumed run to exact anew. |
| **To exact: the mix**, 361 queries | | **0.07** | 7.2 | 14 | 24 | 57% | | | | 43% | They give way to the others. The backlog was at most 15. |

Each machine has as many rows as on 40, so the limits are [the same](#how-it-was-counted), from that run's gauges. There were 1,024 partitions, and the coordinators' machines had 8 cores, of which the three nodes together used 2.3.
Above 256 machines, this network delays a packet to a peer that has been sent nothing for half a minute. We did not measure what that added.

### What the tail was made of at full size

| | What we saw |
|---|---|
| The first minute | It has 14 of the 33 slowest queries. Twenty machines had just turned slow, and their partitions' other holders were cold. The corrector's own first query ran then too, so corrections began 57 s late. |
| A coordinator is cut off | Five more were resumed or sent 3 to 7 s after that. No worker's fault shows in the tail as clearly. |
| At other times | The other 14 are the two joins on other keys. The half-minutes' p99s were 2.5 to 5.5 s. |
| A query costs more on more workers | The headline reads 2.7 times the rows that it does on 40, for 5 times the CPU. The machines also opened 1,500 connections a second, the tunnels' included. We did not find why. |
| **The cancel** | Sixty runs to exact were left at once, and the nodes fell from 318 cores to 11. But 31 workers still used 0.10 to 0.45 from 2 s later, and most went on for 5 s. They were not computing: they sent 0.9 GiB a second, and were writing to disk. We take that for the files of stand-ins and spares, of which the analysts' 490 s had chosen 147 and 472. |

### A tenth of the size

On `0e8b08cc`, four billion events on 40 machines had **a p99 of 2.14 s**, which misses their 2 s. [The next build](#again-with-every-holder-warmed) met them. Loading and laying out were busy, and had almost no tail.

| 4 billion events on 40 machines | Took | Limit | Half | 90% | Last, or 99% | Computing | Sending | Disk | Stolen | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Generating** | 61 | 41 | 45 | 55 | 61 | 73% | 0% | 0% | 1% | 21% | Slower machines, with the same work. |
| **Loading**, four tables at once | **172** | **48** | 158 | 165 | 171 | 34% | 19% | 0% | 12% | 25% | A part ends with its last builder. The last machine lost 47% of its time to its host, and the first nine tenths 11%. |
| **Laying out**, first askings included | **79** | **13** | 76 | 79 | 79 | 39% | 15% | 0% | 10% | 28% | All end together, since each seeks at all the others. The first askings took 3 to 22 s. |
| Seven runs to exact, at once | 10 | 3 | 9 | 9 | 9 | 55% | 5% | 0% | 5% | 30% | All end with the last query. |
| **200 analysts**, with faults and writes | 491 | 490 | 487 | 487 | 488 | 37% | 9% | 0% | 6% | 42% | For queries. |
| Their first 45 s | | | | | | 63% | 11% | 0% | 5% | 13% | Workers wrote 82 GiB and read 43. See below. |
| From 60 s to 442 s | | | | | | 33% | 9% | 0% | 6% | 46% | For queries. |
| **To usable: the mix**, 3,255 queries | | **0.01** | **0.36** | 0.94 | **2.13** | 53% | | | | 47% | Planning is 10% of the wait, the first round 39% and later ones 48%. |
| `margin_per_lane`, 40% of them | 0.33 | 0.01 | 0.41 | 0.78 | 1.7 | 50% | | | | 50% | Here and below, "took" is of one query on the idle cluster. It reads 6 million rows for 1.2 core-s. |
| `one_carriers_market`, 5% | 0.45 | 0.03 | 0.81 | 1.6 | 3.1 | 40% | | | | 60% | More work: 674 million rows, for 5.3 core-s. It is 18% of the slowest 1%. |
| `price_against_market`, 5% | 0.82 | 0.03 | 1.2 | 2.2 | 5.4 | 34% | | | | 66% | More work: 5.2 core-s, and 123 MiB moved. It is 64% of the slowest 1%. |
| **To exact: the mix**, 365 queries | | **0.07** | 3.4 | 7.7 | 14 | 48% | | | | 52% | They give way to the others. |

The limits are [counted as before](#how-it-was-counted), from this run's gauges: the median machine received 133 MiB a second (32 to 302), and wrote 314 (214 to 470).

### What the tail was made of

The 36 slowest queries, of 2.1 to 5.4 s, fall into three parts, of 12, 13 and 11.

| When | What we saw |
|---|---|
| The first 40 s | Two machines had just turned slow, and their partitions' other holders were dealing. **The trial's own corrector added to that.** It first looks for quotes that no query reads, which took 169 core-s and 40 s, so its corrections began 49 s late. |
| From 449 s to 461 s | A worker lost its power at 451 s, while nine runs to exact were under way. Queries of five kinds waited, most of them for three healthy workers. We did not find why those three. |
| At other times | Nine of these are `price_against_market`. |

**Spares are still made for nothing.** The coordinators chose 216 of them and 9 stand-ins, some 20 to 30 a minute to the end. From 60 s to 442 s the workers wrote 109 GiB, while the feed brought a few MiB.

### Again, with every holder warmed

The same trial of `1d9c1f0f` had **a p99 of 1.56 s**, which meets the 2 s. Its first two half-minutes had 1.5 and 1.8 s, and it chose 45 spares. **Its cancel missed on one worker.**
That is one run against one, on other machines: [the two side by side](warming-the-other-holders.md#on-40-machines), and what else differed.

Twenty of its 33 slowest queries, of up to 4.3 s, were sent from 468 s to 471 s. One of the two slow machines had lost its power, and had just been started again. Their first rounds took up to 2.7 s, and we did not find why.
Eleven of the other 13 are `price_against_market`, and four came in the first minute.

### Power cuts

After the run of `0e8b08cc`, every worker's segments were moved to the disk on which a cut drops unsynced writes. Small loads and corrections then followed each other without a pause for 100 s.
Ten workers at once lost their power, four times, until all had. Then all three coordinators did, with the whole catalog. Each was started again 2 s later.

All 134 loads were counted once, and after 171 corrections no row differed from the model. The longest load took 8 s. One correction took 61 s: it was sent as the coordinators lost their power, and the trial's client waits 60 s on a silent connection before it sends again.

### The rehearsal on one host

The fault scenario `many_workers` ran twice, with seed 1. The first run **failed**: a median of 51 s, 172 refusals, and a feed that fell behind. No answer was wrong, and it kept to 5,969 connections.
It was meant to have all 32 cores, but compilers and other tests kept the host busy even after it had ended. The load average reached 660, and laying out 8 million rows took 50 s.

The first queries waited 1.8 s for their first rows. Within seconds the cluster began to deal the orders, and waits of 14 s grew to over 100. One run cannot tell the starved host from the dealing.
So it was run once more, unchanged, with 16 cores to itself, and **passed**: a median of 0.16 s, a p99 of 1.12 s and 4,899 connections. The 400 machines were started on that.
Nothing was mended between the two, so a cluster that is starved as it begins to deal may still collapse.

## The first table

It is of two older builds. Its 400 machines loaded their rows, and did not finish laying them out. They mostly waited for the few slowest.

The 40-machine rows are of [the third run](#the-runs). The columns are as above.

| | Machines | Took | Limit | Half | 90% | Last, or 99% | Computing | Sending | Disk | Stolen | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **Generating** | 400, `e13b7271` | 118 | 41 | 45 | 56 | 118 | 73% | 0% | 0% | 2% | 22% | All have the same work. The last two lost 35% and 46% of their time to their hosts. |
| **Loading**, in all | 400, `e13b7271` | **698** | **42** | | | | | | | | | The four rows below, one after another. |
| Lanes, tariffs and quotes | 400, `e13b7271` | 108 | 3 | 87 | 93 | 104 | 7% | 7% | 0% | 7% | 74% | Three loads in turn, each with its own tail. The 20,000 lanes took 26 s, in which no machine was busy. We did not find why. |
| 62% of the events | 400, `e13b7271` | 305 | 24 | 213 | 238 | 300 | 25% | 14% | 0% | 10% | 42% | All wait for the last reader, and then for the last builder. Three builders that lost 44% to 49% to their hosts then worked nearly alone for 40 s. The last to finish were idle, waiting for copies. |
| The other 38% | 400, `e13b7271` | 230 | 15 | 161 | 184 | 228 | 24% | 11% | 0% | 9% | 48% | The same, with four other slow machines. |
| Publishing them | 400, `e13b7271` | 55 | 0 | | | | 3% | 1% | 1% | 8% | 82% | The staged copies are verified. That read 1.5 TiB from the disks, at a fifth of the speed at which they write. |
| **First askings**, to ±25%, 14 at once | 400, `e13b7271` | **119** | **0.01** | 117 | 118 | 119 | 36% | 23% | 0% | 14% | 14% | Each waits in its first round, for workers that deal columns and seek keys. All machines end with the last query. |
| **Laying out**, left alone for 55 s | 400, `e13b7271` | **1,100**, at that rate | **13** | not reached | | | 7% | 7% | 0% | 10% | 70% | Every segment seeks its keys at every partition. One slow machine was never idle, and was 1,811 of the 1,812 silences that workers logged. |
| `revenue_by_month` to usable, alone | 400, `e13b7271` | 0.5 | 0.01 | | | | 59% | | | | 41% | One asking, of two rounds. It took 10.6 core-s for 13 million rows. |
| `one_carriers_market`, the same | 400, `e13b7271` | 2.8 | 0.03 | | | | 31% | | | | 69% | One asking. It moved 1.3 GB. |
| The headline, the same | 400, `e13b7271` | over 8 | 0.01 | | | | 34% | | | | 66% | One asking, with 4% laid out. Its first round took 3.9 s and 119 core-s, for 0.65 million rows. |
| **Generating** | 40 | 70 | 41 | 45 | 58 | 70 | 72% | 0% | 0% | 1% | 23% | Slower machines. |
| **Loading**, four tables at once | 40 | **155** | **42** | 146 | 150 | 152 | 36% | 21% | 0% | 12% | 20% | The last tenth lost 17% to their hosts, and the rest 11%. |
| **Laying out**, first askings included | 40 | **70** | **11** | 69 | 70 | 70 | 40% | 16% | 0% | 8% | 28% | All end together, since each seeks at all the others. The first askings took 4 to 16 s. |
| Seven runs to exact, at once | 40 | 10 | 3 | 10 | 10 | 10 | 50% | 5% | 0% | 5% | 36% | All end with the last query. |
| **200 analysts**, with faults and writes | 40 | 506 | 490 | 501 | 502 | 503 | 32% | 8% | 0% | 6% | 48% | For queries. |
| **To usable: the mix**, 3,186 queries | 40 | | **0.01** | **0.33** | 1.2 | **33** | 56% | | | | 44% | All of the slowest 1% queued behind one run to exact. |
| The same, from 60 s to 445 s, with six faults | 40 | | 0.01 | 0.29 | 0.67 | 1.3 | 64% | | | | 36% | 88% of the slowest 1% are `price_against_market`. The first round is 34% of the wait, later ones 45%, and planning 18%. |
| `margin_per_lane`, in that stretch | 40 | 0.3 | 0.01 | 0.32 | 0.57 | 0.86 | 59% | | | | 41% | Here and below, "took" is of one query on the idle cluster. |
| `price_against_market`, the same | 40 | 1.1 | 0.03 | 1.0 | 1.6 | 2.6 | 40% | | | | 60% | More work: 4.7 core-s, and 123 MiB moved. |
| **To exact: the mix**, 353 queries | 40 | | **0.07** | 2.7 | 9.9 | 117 | 55% | | | | 45% | The same episode. Four more were given up at 120 s. |

### How it was counted

Each machine has 2 cores, 8 GiB and 100 million events, in three copies. Three more of 4 cores have the coordinators and the catalog, and were over 75% idle in every phase that we looked at. There are 1,024 partitions, or 128.
The machines are virtual, and their network runs through tunnels that use their own cores. They differ from run to run: generating the same rows took the median machine 37 s in one, and 44 s in the next.

| Limit | From |
|---|---|
| The hardware | With all 40 machines sending at once, the median one received 152 MiB a second (40 to 273), and wrote about 350 (190 to 555). The least round trip is 2 ms. |
| Generating | The generator's own 82 core-s, on two cores. It is no part of the engine. |
| Loading | A machine stores 6.75 GB, and each byte of that must reach it over the network. Writing would take 19 s. |
| Laying out | For each of a machine's 55 million events that are read, a key goes out, and its partner's columns come back and go to two more copies. That is 38 bytes, or 33 with the smaller tables. |
| The seven runs to exact | Writing the 0.9 GiB of dealt columns that each machine once wrote for them. |
| A request | Its rows at [2.6 ns](a-cheaper-row.md#what-stands-between-the-loop-and-the-roofline) on all cores, and two round trips for each round to usable. For the joins on other keys, also the bytes that they moved. |
| The analysts | They ask for 490 s. At 2.6 ns a row, their runs to exact would need 3 cores of 80. |

[`tests/fleet`](../docs/separate-machines.md#where-the-time-went) reads each machine's counters every second. Sending is the network threads, the tunnel and the store of files. Disk is idle time with a read or write outstanding, and stolen is what the host took.
A machine has loaded or laid out when it has its last new file. In other phases it has finished with 99% of its computing.
The table's times of requests are by the coordinators' logs, and those of [the runs](#the-runs) by the analysts' clocks. A task's waiting includes its disk and its network.

## The hard cases

These are from the runs of the first table.

1. **One run to exact stopped every query for 40 s.** Its snapshot was 0.2 s older than an `UPDATE` of quotes. By the code, a key that changed after a query's snapshot was never remembered, so a busy quote was sought again for every run of pages.
   Its stage starved, and so took a turn ahead of all other work. A turn has no time limit, and its tasks slept for 37 to 42 s in the urgent threads of every worker: 3,100 s of waiting for 98 s of computing.
2. **The first minute after two machines turn slow.** Their partitions move to holders that have no dealt columns, outliers, codes or orders by value for them. The first half-minute's p99 was 7.9 s, and then 4.1 s [after some changes](the-first-minute-of-a-slow-machine.md).
3. **Healthy workers are taken for slow.** A run chose 85 stand-ins and spares, and the next 184, where a few are needed. Each is a copy of 700 MB, and some were still being fetched 2 s after a cancel.
4. **`price_against_market` is the p99 of a calm stretch,** since it is a twentieth of the mix. `one_carriers_market` reads 674 million rows to be usable, and that grows with the data.
5. **An all-to-all goes at the pace of its slowest machine, and among 400 one is always slow.** In 55 s of laying out there, one machine in ten lost over 28% of its time to its host. A load [now repeats its late work](a-load-that-waits-for-nobody.md), which has not been tried on 400.
6. **A query's cost grows with the workers.** `revenue_by_month` took 10.6 core-s of tasks to become usable on 400, and 0.3 on 40, for about as many rows. That is one asking, on the older build and a cluster that was laying out.

## What stands in the way

| To come within twice the limit | The measurement |
|---|---|
| A turn must have a time limit. | One took 40 s, in the third run. |
| A partition's second holder must be warm before it is needed, and healthy workers must get no spares. | A p99 of 3 s in the first minute and about 1.5 s later, and 216 spares. With the warming it was 1.8 s and about 1.2, and 45. |
| The two joins on other keys must read and move less. | They are a tenth of the queries, and 94% of the slowest 1% at full size. |
| A run to exact must cost what a plain scan does. They are half of the workers' work. | The headline takes 29 core-s, or 12 ns a row, against 2.6 |
| A usable answer needs two rounds and a plan, and each of them costs more than the limit. | 0.36 s, of which planning is a tenth |
| Laying out must cost no more on more workers. | 150 core-s a machine on 400, and 77 on 40 |
| A load's next part must not wait for the last builder of the one before. | A third of its time is idle on 400. |
| A load must cost less CPU. | 5,500 core-s, or 69 s of all cores, against 48 s |
| These machines lose a fifth of their time or more to the tunnel, the host and the kernel. No change to the engine wins that back. | A saturated cluster's workers got 44 cores of 80. |

**Not run at full size:** power cuts that drop a worker's unsynced writes, a calm run, rows as wide as production's, and more analysts than 200. No change after `0e8b08cc` has run on 400 machines.

## The runs

All have the faults, two slow machines, a small load and a correction every 5 s, and the same seeds. The judge holds every interval against the cluster's exact answers, and five of those against the generator's.

| 4 billion events on 40 machines | `e13b7271` | `b78bbde8` | `2fd20bee` | `0e8b08cc` | `1d9c1f0f` |
|---|---|---|---|---|---|
| Minutes, and core-hours | 30, 47 | 23, 35 | 22, 34 | 22, 37 | 20, 33 |
| Loading, and laying out | 254 s, 106 s | 229 s, 97 s | 155 s, 70 s | 172 s, 79 s | 145 s, 72 s |
| Queries | 2,569 | 3,258 | 3,186 | 3,252 | 3,269 |
| **p50 and p99 to usable** | 2.7 s, **44 s** | 0.26 s, **3.8 s** | 0.36 s, **33 s** | 0.38 s, **2.14 s** | 0.27 s, **1.56 s** |
| The p99 of the first two half-minutes | 3.8 s, 5.1 s | 7.9 s, 3.6 s | 4.1 s, 2.7 s | 2.9 s, 3.0 s | 1.5 s, 1.8 s |
| That of the later ones | 5.5 s to over 60 | 0.8 to 1.3 s | 1.1 to 1.9 s, until the stall | 1.4 to 2.2 s, and once 3.4 | 1.0 to 1.7 s, and once 3.6 |
| The exact backlog, at most | 71 | 25 | 22 | 13 | 8 |
| Exact answers: right, wrong, given up | Not judged; 124 given up | 365, 0, 0 | 353, 0, 4 | 365, 0, 0 | 367, 0, 0 |
| The least coverage of any query | Not judged | 95.2% | 96.0% | 96.1% | 95.7% |
| Rows lost or wrong, after the feed and after power cuts of its holders | None; no such cuts | None | None | None | None; no such cuts |
| Workers over 0.1 cores, 2 s after a cancel | 8 | 2 | 5 | 0 | 1 |

A power cut drops unsynced writes only on a small disk. So those under the analysts were in effect kills, but for the coordinator's. Afterwards the holders of the small writes were moved to that disk, and cut three or four at once during a fast feed, or [ten for `0e8b08cc`](#power-cuts).
One more run, of nearly `0e8b08cc`, had a p99 of 3.5 s and no loss. Its record was lost, so it has no column.

Forty billion events first ran on `e13b7271`, for 28 minutes and 385 core-hours. The budget ended it with 4% of the join laid out, of the 54% that is needed. Six minutes went on starting the machines and copying to them.
We lost four and a half more by pausing our own timer, which hung up the load. Two copies of our script each sent the seven first askings, so there were 14.
