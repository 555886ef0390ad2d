# The p99 after an overload

`overload_fixed` failed on seeds 1 and 15101, on crowded cores, because its p99 after the overload was over twice that before. Does an overload leave something behind?

The two phases that it compares have different arrivals. So a copy of the scenario played each phase's arrivals both before and after the overload, at `86c8bc1`.
It had no burst, and 3 million rows, which gave this host a capacity of 7.5 a second. Each thread's time was read every second, and so was that of other programs on the cluster's four cores.

| Seed | Arrivals of | Played | p99 | Processor time for a query | Cores used by others |
|---|---|---|---|---|---|
| 15101 | `normal` (103) | before | 0.84 s | 442 ms | 2.4 |
| | | after | 0.56 s | 420 ms | 2.5 |
| | `recovered` (142) | before | 1.50 s | 447 ms | 1.5 |
| | | after | 1.44 s | 447 ms | 1.8 |
| 1 | `normal` (113) | before | 0.71 s | 418 ms | 1.4 |
| | | after, once all had ended | 1.83 s | 493 ms | 2.0 |
| | `recovered` (113) | before | 0.41 s | 419 ms | 0.1 |
| | | after | 33 refused | 549 ms | 1.9 |

**Seed 15101 is explained by its arrivals.** Nothing was left over: the same arrivals cost the same and waited as long on either side, and no more ran at low priority. Those of `recovered` wait 1.8 times as long as those
of `normal` with no overload at all. A simulated queue that has no memory gives 1.7 to 1.9 for this seed, at capacities from 8 to 14, so a little noise makes it 2. With such a queue, 1% to 2% of all seeds fail.

**Seed 1 is not**: there the simulation gives 0.8 to 1.2. In this run the wait followed the other programs. The capacity was measured while they took 0.2 cores, and they took 1.9 after the overload, so that half of
the capacity was nearly all that was left, and 41 queries of the overload had not ended. That is likely to be why it failed before, but it has not been run on a quiet machine.
Both runs also had 10 s in which answers were under 70% of that capacity.

**A slow cluster does not recover in 15 s.** The scenario itself, on seed 15101, had a capacity of 2.7 a second on this host. The 256 queries that [are served and not shed](admission-control.md#limits) are then over 90 s of work.
197 were left 15 s after the overload, and 26 of the next 49 queries were refused. Nothing was changed for that: a shorter queue would refuse 200 analysts who ask at once, and a query that has begun is never given up.

At `5e9fd2e`, on seed 1, with a priority above every other program's on its cores, the capacity was 3.0 a second. Shedding began three quarters through the overload, and 52 of the 78 queries after it were not answered.
Two of the six windows were under 70% too, at 2.1 and 1.7 a second. Below about 2.2 a second no rule could pass: the queue then never reaches 256 in the 60 s, and such a queue is promised its turn, oldest first.
Between that and 9 a second, the queue would have to step aside much sooner, and into a backlog that does not itself refuse anybody. That was not tried.

At `ddb7486`, on seed 20707 and a quiet host, the capacity was 7.1, and it recovered. But **it failed**, since one window of six had 4.7 answers a second, or 66%. The cause of that was not sought, and only the scenario shows it.

**Overload alone does not make cancels late.** 708 queries came in 45 s to four workers on four cores, where one took 2.4 s alone. Each of 335 cancels ended its stream within 0.03 s.
The late ones of the scenario `embedded` came while other scenarios had the load average over 100, and that scenario was not run again.

**Test.** `test_a_slow_cluster_answers_at_once_15_s_after_an_overload` in `tests/defects/test_overload.py` is expected to fail.
