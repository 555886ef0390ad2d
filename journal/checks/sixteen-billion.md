# Two billion and sixteen billion events, by join key

These runs came before projections. [The later ones](runs-on-separate-machines.md) are loaded by each table's own key.

200 analysts, for whom the p99 to a usable answer must be under 5 s. Each row is one run of 480 s, and none was repeated. Times are seconds.

| Events | Workers, cores | Faults | Commit | Queries | Errors | p50, mix | **p99, mix** | **p99, headline** | Longest | Exact backlog | |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 billion | 16, 64 | no | `f6af7db` | 3,200 | 0 | 0.26 | **0.95** | **0.78** | 1.7 | at most 10 | met |
| 2 billion | 16, 64 | yes | `f6af7db` | 3,199 | 0 | 0.35 | **1.37** | **1.32** | 2.8 | at most 13 | met |
| 2 billion | 16, 64 | yes | `1e9fc0c` | 3,133 | 0 | 0.92 | 3.10 | 3.05 | 4.7 | at most 19 | met |
| 16 billion | 1,024, 512 | yes | `f6af7db` | 2,024 in 450 s | 290 | | **infinite** | not kept | | 92, and growing | **missed** |

The earlier row ran on other machines, whose speed differs by a factor of two from one day to the next. So these runs do not compare commits; [performance](results-up-to-73ddae8f.md) does that.

## 2 billion events

| | p99, calm | p99, faults | Coverage, calm | Coverage, faults |
|---|---|---|---|---|
| `margin_per_lane`, the headline | 0.78 | 1.32 | 99.2% | 99.0% |
| `revenue_by_month` | 0.43 | 0.59 | 96.7% | 96.6% |
| `margin_share_by_region` | 0.54 | 0.81 | 98.6% | 98.3% |
| `one_lane_spot_or_contract` | 0.54 | 0.92 | 99.8% | 99.2% |
| `top_carriers` | 0.61 | 1.03 | 96.2% | 96.2% |
| `price_against_market` | 1.59 | 2.14 | 96.9% | 96.2% |
| `one_carriers_market` | 1.15 | 1.30 | exact when usable | exact when usable |

Coverage is that of the large groups' intervals when the analyst stopped, over 160 to 1,280 runs of each query, with all kinds of fault together. Small groups had 99.2% or more.
When the headline is usable, 31% of its rows lie in groups within 1%, and its small lanes have a median width of ±460%.

The truth was the cluster's own exact answer, for 35 questions a run that were asked with fresh seeds; nothing caches an answer. All 999 exact answers agreed with it.
Afterwards `ballpark verify` found the five queries that it knows equal to the generator's answers.

## Why 16 billion is missed

**The cluster did not recover from the loss of a coordinator.** The run was stopped at 450 s, to keep within its budget, and was not judged: "usable" is the engine's word here.

| Seconds | Answers | Failed | p50 of each 30 s | p99 of each 30 s | What went on |
|---|---|---|---|---|---|
| 0 to 30 | 175 | 0 | 2.2 | 9.8 | A minute after the load. Upkeep compacts, as it does until the kill. |
| 30 to 270 | 1,508 | 0 | 1.2 to 1.7 | 7.0, 6.3, 5.4, 5.8, 5.7, 5.3, 6.2, 6.9 | Four faults of workers' machines. The median machine is over 80% busy, and the backlog grows to 85. |
| 270 to 300 | 3 | 0 | 16 | 23 | The machine of a coordinator and a catalog member is killed at 265 s, and started at 280 s. |
| 300 to 450 | 48 | 290 | infinite | infinite | The median worker's machine is 8 to 33% busy. Three more faults. |

In the 136 s after the kill, the coordinators began 485 queries 2,193 times, and 2,013 of those attempts were dropped before they had read a row. A client that hears nothing for 1.5 s
moves on, so a slow coordinator gets more to do. The two that were never killed kept reporting that they had lost the catalog, though all its members were running again.

**The cause** was that each resumed query made its old snapshot again from the log, under the lock that every query needs. It has since been
[reproduced on one host and removed](../the-collapse.md), with the feedback that kept it going, but **not tried again at this size**.

**It would have missed without that**, since no 30 s had a p99 under 5 s. The best run at this size is still that of `4f06b18`, on other machines: no errors, honest intervals, and a p99 of 8.8 s.
[256 cores were too few](../rounds-on-a-thousand-workers.md#the-outcome) even without faults. The very first headline after the load, which is not timed, took 27 s.

**The disks and the catalog held.** The run before [filled its disks](../a-full-disk.md). Now compaction waited for room, and no disk was seen with less than 7.6 GiB free.
[The catalog](../a-full-catalog.md) had its default quota, and a member's folder reached 315 MiB, where 32 loaders had made it 1.5 GB.

## The setting

| | 2 billion | 16 billion |
|---|---|---|
| Rows besides the events | 150 million quotes, 2.5 million tariffs | 1.2 billion quotes, 20 million tariffs |
| Workers' machines | 16, of 4 cores and 16 GiB | 64, of 8 cores and 32 GiB |
| Workers on each | 1 | 16, with `--threads 1 --crowded` and one `--cache-dir` |
| Partitions | 32 | 512 |
| Coordinators and catalog members | on three of those machines | on three more, of 8 cores |
| One copy, of three | 25.6 GiB | 216 GiB |
| All copies, to the workers' memory | 0.3 | 0.32 |
| Generating and loading | 87 s from 8 of the machines; 1.5 core-hours of the cluster | 223 s from 32 of them; 33 core-hours |

The machines were virtual, with 24 GiB of disk free, and the network ran through tunnels that use their own cores. The analysts had a machine of their own.

**The faults.** The 5% of machines with the most data, one or four, ran one tick in ten throughout. Once a minute a machine was paused, killed or cut
off for 15 s, eight times in all. Seven were drawn at random from all machines, and one was picked among the coordinators'.
