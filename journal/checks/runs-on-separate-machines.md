# Runs on separate machines, up to `a7f2f318`

The target is a p99 under 5 s to a usable answer, for 200 analysts, under faults. **It is met at 2 billion events that are sharded by their
join key. At 4 billion the latest run had 2.6 s, but over half of the 3,000 queries that are needed. Every other larger run missed, and forty billion events on 400 machines have not been run.**

Times are seconds. Every run is listed, and none was repeated on the same build. The machines are virtual, their network runs through tunnels that use their
own cores, and their speeds differ by a factor of two. So these runs do not compare commits; [performance](results-up-to-73ddae8f.md) does that.

| Run | Events | Workers, cores | Analysts | Faults | Queries | Errors | p50 | p99 | Exact backlog | |
|---|---|---|---|---|---|---|---|---|---|---|
| [By join key](sixteen-billion.md) | 2 billion | 16, 64 | 200 | no | 3,200 | 0 | 0.26 | **0.95** | at most 10 | met |
| | | | 200 | yes | 3,199 | 0 | 0.35 | **1.37** | at most 13 | met |
| | 16 billion | 1,024, 512 | 200 | yes | 2,024 | 290 | | infinite | growing | **missed** |
| Rehearsal 1 | 4 billion | 40, 80 | 200 | no | 252 in 60 s | 0 | 3.8 to 11 | 13 to 30 | 8 | **missed** |
| | | | 60 | yes | 147 in 180 s | 50 | 1.2 to infinite | infinite | 3 | **missed** |
| Rehearsal 2 | 4 billion | 40, 80 | 200 | yes | 842 in 180 s | 0 | 3.6 to 20 | 11 to 29 | 12 | **missed** |
| Rehearsal 3 | 4 billion | 36, 72 | 200 | yes | 182 in 90 s | 60 | 4.1 to infinite | 11 to infinite | 6 | **missed**; data lost |
| [Rehearsal 4](four-billion-after-the-redesign.md) | 4 billion | 40, 80 | 200 | yes | 2,730 | 43 | 13.0 | infinite | 159, growing | **missed** |
| | | | 200 | no | 1,421 | 0 | 3.8 | 10.6 | at most 48 | **missed** |
| Rehearsal 5 | 4 billion | 40, 80 | 200 | yes | 1,595 | 0 | 0.38 | **2.61** | at most 19 | too few queries |
| Thousand 1 | 10 billion | 1,000, 400 | 200 | yes | 1,361 in 270 s | 5 | 2.0 to 15 | 8.6 to infinite | 10 | **missed** |
| Thousand 2 | 10 billion | 1,000, 400 | | | none | | | | | given up |

Each of rehearsals 1 to 3 and of the thousands was stopped once it had plainly missed, and its figures are the least and greatest of each 30 s. **None of those was
judged**: "usable" is the engine's word, and their intervals were not checked. One exact answer was compared with the generator at 4 billion, and was equal.

- **Rehearsal 1** collapsed under faults when [a small load left a projection behind](../joining-a-projection-by-lookups.md#a-load-must-wait-for-its-refresh). That is mended.
- **Rehearsal 2** had no errors, through a paused worker, a killed coordinator and a cut. Its workers were saturated at 5.2 to 5.6 answers a second, where 200 analysts ask for 6.6.
- **Rehearsals 4 and 5** read side files, had corrections as well as loads, and were judged. Their intervals were honest and no finished answer was wrong, though the judge voids rehearsal 4 for two queries that were cancelled by hand. In rehearsal 4 every partition got a stand-in, and rehearsal 5 has a bound on those. [Their costs and profiles](four-billion-after-the-redesign.md#what-a-query-costs) are newer than those below.
- **Thousand 1** gave 4 to 6 answers a second with its machines about half busy. One partition had both its copies on slow machines. One of the two was restored after 115 s, to see, and the
  median only halved, so there is another cause. [It was probably the limit on rounds in flight](../one-visit-to-each-worker.md#the-throttle), but no run has shown that. Queries also failed for want of memory, on workers of 1.6 GiB. It kept answering when a coordinator was killed.
- **Rehearsal 3 and Thousand 2** lost twelve machines for good, which nobody had planned. Repair made up for the first four of the rehearsal's six. The last two went within 5 s, with the only copies of 180 segments.

[The journal](a-tenth-of-forty-billion.md) has the profiles, and what was tried.

**Cancelling.** In rehearsal 2, 60 runs to exact were left at once. Workers had been using up to 1.6 cores each. From 2 s later no node used over 0.03. In rehearsal 1 workers were still using up to 0.8, but the analysts' judge
was asking queries of its own meanwhile, so that shows nothing. It was not tried on 1,000 workers.

## What a query costs

Workers' core-seconds in rehearsal 2, for one query at a time with small loads arriving. The two figures to usable are of two askings in a row.

| | Share of the mix | To usable | Seconds | To exact |
|---|---|---|---|---|
| `margin_per_lane`, the headline | 40% | 1.5, 1.7 | 0.3 | 64 |
| `revenue_by_month` | 15% | 2.7, 0.4 | 0.1 to 0.2 | 8 |
| `margin_share_by_region` | 15% | 0.7, 0.5 | 0.1 | 56 |
| `one_lane_spot_or_contract` | 10% | 1.4, 0.9 | 0.1 to 0.2 | 9 |
| `top_carriers` | 10% | 0.8, 0.7 | 0.3 | 4 |
| `price_against_market` | 5% | 38, 24 | 1.3 to 2.1 | 154 |
| `one_carriers_market` | 5% | 7.8, 4.6 | 0.4 | 16 |

So the analysts need 16 to 24 cores for usable answers, half of that for the one query that shuffles, and 30 for their runs to exact. Only 60% of a busy
machine's time went to such work, which leaves 48 of the 80 cores.

## Loading from an object store

Two hundred million events in Parquet, into two copies, on machines of 2 cores that also serve the files. One run each, on the build of rehearsal 2.

| Workers' machines | 5 | 10 | 20 | 40 |
|---|---|---|---|---|
| Seconds | 57.6 | 33.8 | 18.5 | 10.9 |

## Sizing for 60 TB: an extrapolation

**Nothing here was measured at that size, and the runs that it rests on missed their target.** It is for 40 billion events and 200 analysts, by scaling rehearsal 2 ten times.

| | | From |
|---|---|---|
| Cores | 1,100 to 1,800, such as 400 machines of 4. Of 2 they would probably be saturated. | 300 for runs to exact, and from 20 to 240 for usable answers, by how much of that grows with the data. Then 60% of a machine is for queries, and it should be half idle. |
| Workers | One on each machine | Ten small ones ran out of memory, and were not fast. |
| Partitions | 1,024 | Two or three for each worker to read. |
| Copies | **Three** | With 20 slow machines among 400, two copies leave 2.4 partitions with no fast holder, and three leave 0.1. Every round waits for those. |
| Disk | 150 GB a machine for each copy, and 1.6 GB more for projections | Projections take 15 bytes an event and 9 a quote, however wide the tables are. |
| Memory | 16 GiB a machine | A worker took up to 5 GiB while it built. The columns that the mix reads are at most 4 GB a machine for each copy. |
| Loading | About 3,000 core-hours for two copies: two hours of 1,600 cores | 4 to 5 core-hours for each 86 GB that is stored, with half the cores idle. |
| Laying out | About 70 core-hours | 7 for 4 billion events. Until it is done, the cluster cannot bear the analysts. |
| Coordinators | Three, of 8 cores | They were a third busy beside 1,000 workers. |

Least certain is `price_against_market`. It would move 30 GB on its way to exact, to at most 64 workers however many there are.

## The setting

| | Rehearsals 1 to 3 | Thousand |
|---|---|---|
| Rows besides the events | 300 million quotes, 5 million tariffs | 750 million quotes, 12.5 million tariffs |
| Workers' machines | 40, of 2 cores and 8 GiB | 100, of 4 cores and 16 GiB, with ten workers of one thread each |
| Coordinators and catalog members | on three more, of 4 cores | on three more, of 8 cores |
| Partitions, copies | 128, 2 | 512, 2; then 3 copies |
| One copy of the tables, and of the projections | 90 GB, 64 GB | 229 GB, 160 GB |
| All copies, to the workers' memory | 0.9 | 0.45 |
| Loading the events | 220, 177 and 222 s | 159 and 248 s |
| Laying out | about 340, 309 and 501 s | 850 s |

Every table is loaded by its own key, and the cluster lays itself out after each query has been asked six times. A load of 2,000 events arrives every 5 s. They have no quotes, so that the
generator's answers stay true. The 5% of machines with the most data run one tick in ten. Once a minute a machine is paused, killed or cut off for 15 s; two of the eight are coordinators'.

| Runs | Built from, before the last commits were rebased |
|---|---|
| Rehearsal 1 | `e42ad0b`, with `d64de49` and `eb8ba57` |
| Rehearsal 2, Thousand 1 | `23dc15f`, with `a0994bd` to `78ac6f1` and [the weighing of left keys](a-tenth-of-forty-billion.md#the-bound-of-a-shuffle) |
| Rehearsal 3, Thousand 2 | `2fa45f9`, with `e13ce37`, that weighing, and a quicker search for a round's outliers |

[The guide](../../docs/separate-machines.md) has the steps.
