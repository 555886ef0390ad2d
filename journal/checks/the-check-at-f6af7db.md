# The check at f6af7db

The full run before [the latest](the-runs-up-to-f38ca61.md#the-last-full-run), as it was reported.

The engine and the suite at `f6af7db`, each scenario once with seed 1: 194 faults, 4,626 loads and 34,911 queries.
**No load was lost, no answer was wrong, no interval was short, and every judged p99 was under 5 s. But [three runs of 24 failed](#what-failed)**,
all on separate machines: in two, one stream fell silent, and in one, a worker was not idle 2 s after a cancel.
Three runs failed [at `1e9fc0c`](the-check-at-1e9fc0c.md) too, four [at `3868891`](the-check-at-3868891.md), and none [at `721aa98`](the-check-at-721aa98.md).

On one host, `make faults FAULTS=NAME` repeats a row. `cancels` had 24 cores, and each of the others 8, four at a time.
The load average was 10 to 154.

| | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush` | 19 | 700 and 89 | 5,032 | 906 | passed |
| `embedded` | 9 | 82 and 15 | 937 | 440 | passed |
| `old_catalog` | 6 | 163 and 39 | 3,284 | 2,233 | passed |
| `old_etcd` | 4 | 18 and 2 | 237 | 179 | passed |
| The six other storms of events | 72 | 502 and 86 | 8,520 | 5,973 | passed |
| `pile_ups` | 26 | 69 and 11 | 849 | 649 | passed |
| `blackouts` | 24 | 75 and 12 | 735 | 561 | passed |
| `repeats` | | 4 | 2,040 | 841 | passed |
| `stragglers`, `every_copy_slow` | 2 | 6 | 2,400 | 429 | passed |
| `cancels`, `strangers` | 10 | 3 | 96 | | passed |

## On separate machines

Virtual machines of 2 cores, each with a worker, were started as [the runbook](../../deploy/README.md) says. Of seven, three also had
a coordinator and a catalog member. Clients ran on another, by [afar.py](../../tests/faults/afar.py). The machines' provider made the faults,
which no script here does. A power loss drops unsynced writes. Each check had other machines, whose speeds can differ twofold.
The faults were of the same kinds and number as before, but [their victims, moments and strengths](sixth-check.md#the-faults-on-separate-machines) were chosen anew.

| `afar.py` | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush --seconds 500 --rest 1`: 60 million rows on 7 machines | 11: one 10x slower throughout; power lost by two in turn, and by all; a pause; three cuts; a slow disk; a slow, lossy network; a coordinator's machine destroyed and replaced | 762 and 118 | 4,428 | 721 | **failed** |
| `rush --seconds 500 --rest 0.3 --rows 8000000`: the embedded catalog, on 3 | 5: power lost by all three times, and by the coordinator's twice | 1,513 and 287 | 4,156 | 680 | passed |
| `work --seconds 215 --rest 0.2`: music, on 7 | 5: power lost by all three times; two cut off together; a pause | 729 and 155 | 1,397 | 975 | **failed** |
| `cancel --queries 200`, four times, on the same 7 | 1: two workers cut off | | 800 | | one **failed** |

## Outcome

| Promise | |
|---|---|
| 1. Loads | None of 4,626 was lost, missing from a later query, counted twice or seen in part. |
| 2. Intervals | No cell was short by the judge's measure, which allows three standard errors. The lowest of `repeats` covered 96.2% of 120 runs. The lowest over a whole storm covered 89.6% of 96. That question has the same seeds in every storm; with 2,000 fresh ones, calm, its lowest cell covered 95.9%. Under stragglers every cell covered 96.4% or more, where [a model of naive merging](../../tests/faults/judge/naive.py) covers 0.0%. |
| 3. Exact | All 14,587 equalled DuckDB's. Every uncancelled query ended in time, and the slowest to reach exact took 21 s. |
| 4. Fractions | None fell or was clamped, and no bound narrowed on missing data. No query needed a replay to excuse it. |
| 5. Cancelling | On one host, 13 trials in 9 ways: 11 to 24 cores before, and at most 0.14 in all from 2 s after. Uncancelled, 24. On seven machines, all 600 cancelled streams ended within 0.8 s, through either coordinator and with two workers cut off. There 12 cores were in use before, and from 2 s after, at most 0.05 in three bursts. **In the fourth, one worker used 0.15.** All 6,906 streams that ended as `cancelled` had their cancel answered 200. Of 71 cancels that got 404, 62 were of queries that reached exact, and the clients of the other 9 disconnected. |
| Usable, p99 of the mix and the headline | 1.70 and 1.70 s over 3,656 queries in `rush`. On seven machines 2.18 and 2.18 s over 3,408, and on three 3.20 and 3.25 s over 3,113. Those two leave out queries that met a power loss of every coordinator; with them, the mix has 2.8 and 4.9 s. Each had over 6 queries a second, and at most 7 running on to exact. |
| Fresh estimates, `max_rows` | No two queries began with the same bounds, and no estimate had too many rows. |
| Focus, backups, drops, restarts | No focus was lost. All 47 restored backups were right. 501 dropped tables stayed gone, and the 229 on one host were sought on the disks and not found. The rolling restart failed nothing. |
| A line a second | No first line was late: in the four bursts the slowest took 0.40 s. **Two streams that had begun fell silent**, with no fault to excuse it. |
| Strangers | None of 270 attempts without the right got in, and all 35 with it did. |

## What failed

Each ran once, and no limit was changed. **None of these is mended, and no cause is known.** [The journal](sixth-check.md#the-run-at-f6af7db) has the evidence.

| Run and rule | |
|---|---|
| `cancel` with two workers cut off, `cancel_stops_the_work` | One worker used 0.15 of a core from 2 s to 3 s after the cancel, and the limit is 0.1. It was not one of those cut off. It had fallen idle by 1 s, and then used a fifth of a core from 1.5 s to 2.75 s. |
| `work`, `a_line_each_second` | One stream was silent for 1.5 s, 4 s after every machine had been started again. Its coordinator's other streams had gaps of 1 s then. The query moved, and reached exact. |
| `rush` on 7 machines, `a_line_each_second` | One stream was silent for 1.5 s, after its client had read nothing for 3 s. The query had gone on, but its lines did not arrive. It too moved, and reached exact. |

What failed in the two checks before did not fail again. But one pass on other machines proves little.

| | At `3868891` | At `1e9fc0c` | Now | Since then |
|---|---|---|---|---|
| p99 on 7 machines, mix and headline | **5.72 and 6.29 s** | 4.99 and **5.19 s** | 2.18 s | [Fewer rows are needed](../winning-the-rows-back.md), and [backlogs drain sooner](../small-rounds-and-backlogs.md). |
| Queries of small steps that were not exact after 60 s | **7** | **2** | 0 | [Small rounds are read together](../small-rounds-and-backlogs.md). |
| Late first lines in a burst of 200 | **56** | **75** | 0 | [Queries share reads of the catalog](../the-first-line.md#it-was-the-catalog). A starved machine can still be late. |
| Workers that were nearly idle under such a burst | **1** | 0 | 0 | The cause was never found. |
| Dropped tables that stayed on a disk | **1** | 0 | 0 | They are swept out of the caches. |

## Seen, but not judged

- **In `embedded` the p99 to a usable answer was 8.6 s**, over 471 queries. Its only coordinator is killed, paused and cut off, so there is nowhere to move to.
- **Three analysts on seven machines waited 17 s.** They asked as a coordinator was cut off from the workers. The suite's clients do not move on when it says `waiting`.
- **In `work`, 14 of 9,784 gaps between lines were of 1.0 to 1.3 s**, by the coordinators' own clocks. The contract says one second, and the rule allows 1.5.
