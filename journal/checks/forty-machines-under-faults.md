# Forty machines under cuts, power cuts and overload

**The question.** With one governor, one judge of peers and detours for broken links, does a cluster of real machines lose nothing, and have a p99 under 5 s within 10 s of each fault's end,
or 30 s after every node has lost power? And is no healthy worker taken for slow? One host cannot say. It has one network, one disk, one clock and one power supply, and its workers share their cores.

**Nothing was lost, and cuts between workers no longer stop queries. But the cluster answers half as many queries a second as `9b80bfc7`, and needs 41 s to recover from a power cut.** [Both are open](../bugs/half-the-answers-on-forty-machines.md).

## The setting

1 billion events in three copies, 36 workers of 2 cores, three coordinators of 4 with etcd, and a client: 109 core-hours for all the runs. The machines are virtual, their speeds differ about twofold, and some lost up to a third of their time to their host.
`trial ask` was the 200 analysts, who give up after 60 s. A small load and a correction came every 4.5 s. The build is `28fb62d7` without the mend of KL06.

Times are seconds to usable, without refusals. *Recover* runs from the fault's end to the sending of the last query that failed or took over 5 s. Each step ran once, so a p99 is one of its few slowest queries.

| Step | Queries | Errors | p50 | p99 | Recover |
|---|---|---|---|---|---|
| Calm | 480 | 0 | 0.29 | 2.0 | |
| 3 workers cut from 33 for 60 s | 398 | 0 | 0.26 | 2.6 | 0 |
| 12 cut from 12 for 45 s | 296 | 0 | 0.22 | 2.6 | 0 |
| One cut from the other workers | 187 | 0 | 0.26 | 1.7 | 0 |
| A one-way cut of a coordinator | 164 | 0 | 0.39 | 2.6 | 0 |
| Nine workers dark for 39 s | 146 | 0 | 29 | 42 | 3 |
| **Every node dark for 23 s** | 99 | 0 | 35 | 59 | **41** |
| **The same, with 800 analysts** | 356 | 187 late, and 638 refused within 52 s of its end | over 60 | over 60 | **Not while they stayed** |
| **1,000 analysts, twice: 14 answers/s** | 1,454; 1,475 | 742; 765 refused | 8.5; 9.2 | 18; 19 | 0; 1 |
| 3,000 analysts: 13 answers/s | 4,785 | 4,124 refused | 2.1 | 4.8 | 1 |
| 1% loss and jitter everywhere | 222 | 0 | 0.45 | 2.5 | 0 |
| A worker: 20% loss; 300 ms; 50 IOPS | 195; 204; 203 | 0 | 0.25; 0.27; 0.24 | 2.0; 1.1; 1.3 | 0 |
| A coordinator: 20% loss | 205 | 0 | 0.36 | 2.4 | 0 |
| Each coordinator in turn: 300 ms | 123; 101; 114 | 0 | 0.33; 0.89; 1.3 | 4.6; **6.0**; 3.5 | 0 |
| Each in turn: 50 IOPS | 121; 122; 127 | 0 | 0.25; 0.31; 1.2 | 1.1; 1.8; 2.8 | 0 |
| Nine workers' clocks at +7 d, and a coordinator's at -2 h | 209 | 0 | 0.28 | 1.2 | 0 |
| Two workers replaced: all copies 23 s after the second's start | 894 | 0 | 0.36 | 2.0 | 0 |
| Three workers killed | 88 | 0 | 0.40 | 2.5 | 0 |

All 354 loads were counted once, and the rows equalled the model of the 348 corrections. The slowest write took 27 s. All 1,881 exact answers agreed, and `verify` found 5 of 5 equal.
After a power cut, one coordinator left a torn line out of its history of queries, and logged that.

Two seconds after a cancel of 120 runs to exact, no node used over 0.05 cores, where workers had used 1.2 to 1.7. A first cancel showed nothing, since its queries had ended before it.

No spare or stand-in was made. **Sound workers are still taken for slow**: one coordinator logged that 271 times in 26 minutes, faults included.

## Four builds on the same machines

| Build | Calm p50, p99 | Answers/s to 1,000 analysts | Recover from a power cut | The headline's core-s |
|---|---|---|---|---|
| `9b80bfc7` | 0.18, 1.2 | 31 | 16 | About 1.1 |
| `242eba6c` | 0.57, 2.2 | | | As the next |
| These fixes, at first | 0.45, 2.2 | 10 | 52 | 6.4 |
| With [the dimension's fix](../bugs/a-dimension-was-taken-for-a-picked-list.md) | 0.29, 2.0 | 14 | 41 | 1.45 |

They ran one after another, and not in turns. The third had the cuts and power cuts above too, and counted all its 161 loads. Its corrections were not judged.

In the last, these were the tasks' mean core-seconds to usable, at one coordinator, while calm or cut:

| Query | Rounds | Core-s |
|---|---|---|
| `margin_per_lane` | 2.0 | 1.45 |
| `revenue_by_month` | 2.0 | 0.30 |
| `margin_share_by_region` | 1.8 | 0.39 |
| `one_lane_spot_or_contract` | 2.0 | 0.58 |
| `top_carriers` | 2.0 | 0.21 |
| `price_against_market` | 3.2 | 4.4 |
| `one_carriers_market` | 3.0 | 1.6 |

## Not tried

Slow cloud disks with empty caches, machines that are ten times slower, and `AT (TIMESTAMP)` across the clocks' jumps. The catalog's leader was not identified, so each coordinator was harmed in turn, for 19 s.
