# The check at 3868891

The full run before [that at `1e9fc0c`](the-check-at-1e9fc0c.md), as it was reported.

The engine and the suite at `3868891`, each scenario once with seed 1: 194 faults, 4,829 loads and 32,628 queries.
**No load was lost, no answer was wrong, and no interval was short. But [four runs of 24 failed](#what-failed).**
[The check before](the-check-at-721aa98.md), when intervals were narrower and so usable sooner, broke no rule.

On one host, `make faults FAULTS=NAME` repeats a row. `cancels` had 24 cores, and each of the others 8, four at a time.
The load average was 4 to 152.

| | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush` | 19 | 639 and 86 | 4,959 | 812 | passed |
| `embedded` | 9 | 94 and 16 | 1,066 | 449 | **failed** |
| `old_catalog` | 6 | 158 and 37 | 2,760 | 1,862 | passed |
| `old_etcd` | 4 | 19 and 2 | 212 | 160 | passed |
| The six other storms of events | 72 | 501 and 87 | 7,369 | 5,091 | passed |
| `pile_ups` | 26 | 77 and 11 | 883 | 666 | passed |
| `blackouts` | 24 | 81 and 12 | 688 | 522 | passed |
| `repeats` | | 4 | 2,040 | 1,200 | passed |
| `stragglers`, `every_copy_slow` | 2 | 6 | 2,400 | 429 | passed |
| `cancels`, `strangers` | 10 | 3 | 96 | | passed |

## On separate machines

Virtual machines of 2 cores, each with a worker, were started as [the runbook](../../deploy/README.md) says. Of seven, three also had
a coordinator and a catalog member. Clients ran on another, by [afar.py](../../tests/faults/afar.py). The machines' provider made the faults,
which no script here does. A power loss drops unsynced writes.

| `afar.py` | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush --seconds 500 --rest 1`: 60 million rows on 7 machines | 11: one 10x slower throughout; power lost by two in turn, and by all; a pause; three cuts; a slow disk; a slow, lossy network; a coordinator's machine destroyed and replaced | 651 and 105 | 3,824 | 552 | **failed** |
| `rush --seconds 500 --rest 0.3 --rows 8000000`: the embedded catalog, on 3 | 5: power lost by all three times, and by the coordinator's twice | 1,697 and 331 | 4,115 | 642 | passed |
| `work --seconds 215 --rest 0.2`: music, on 7 | 5: power lost by all three times; two cut off together; a pause | 899 and 187 | 1,416 | 978 | passed |
| `cancel --queries 200`, four times, on the same 7 | 1: two workers cut off | | 800 | | two **failed** |

## Outcome

| Promise | |
|---|---|
| 1. Loads | None of 4,829 was lost, missing from a later query, counted twice or seen in part. |
| 2. Intervals | No cell was short by the judge's measure, which allows three standard errors. The lowest of `repeats` covered 96.1% of 120 runs. The lowest over a whole storm covered 89.9% of 89; that question [covered 96%](third-check.md#false-leads) over thousands of seeds, in an earlier build. Under stragglers every cell covered 96.4% or more, where [a model of naive merging](../../tests/faults/judge/naive.py) covers 0.0%. |
| 3. Exact | All 13,363 equalled DuckDB's. **Seven queries had not ended after 60 s.** |
| 4. Fractions | None fell or was clamped, and no bound narrowed on missing data. No query needed a replay to excuse it. |
| 5. Cancelling | On one host, 13 trials in 9 ways: 11 to 24 cores before, and at most 0.13 from 2 s after. Uncancelled, 24. On seven machines, all 600 cancelled streams ended within 0.6 s, through either coordinator and with two workers cut off; over 10 cores were in use before, and at most 0.16 from 2 s after. All 6,992 streams that ended as `cancelled` had their cancel answered 200. The 49 cancels that got 404 were of queries that had reached exact. |
| Usable, p99 of the mix and the headline | 3.18 and 3.31 s over 3,973 queries in `rush`. **On seven machines 5.72 and 6.29 s** over 3,300, and on three 4.09 and 4.14 s over 3,282. Those two leave out queries that met a power loss of every coordinator. Each had over 6 queries a second, and at most 8 running on to exact. |
| Focus, backups, drops, restarts | No focus was lost. All 47 restored backups were right. 392 dropped tables stayed gone. Of the 180 on one host, **one stayed on a disk**. The rolling restart failed nothing. |
| A line a second | **56 first lines were late.** No stream that had begun fell silent, but where a fault excuses it. |
| Strangers | None of 259 attempts without the right got in, and all 35 with it did. |

## What failed

None of these was run again. [The journal](fifth-check.md#the-run-at-3868891) has the evidence.

| Run | Rule | |
|---|---|---|
| `rush` on 7 machines | `usable_in_time` | The p99 was 5.72 s for the mix and 6.29 s for the headline, and the limit is 5. Of 54 waits over 5 s, 43 came in the 67 s in which one machine was destroyed and another slow. |
| The same | `reaches_exact` | Seven focused queries with `max_step` 0.01, and so over a hundred rounds each, were at 32% to 95% after 60 s. |
| `embedded` | `dropped_tables_are_gone` | No query saw the table, but its rows were still on one worker 120 s after the drop. That worker had been wiped just before, and had probably fetched them into its cache. |
| `cancel`, by disconnecting | `a_line_each_second` | When 200 heavy queries reached a 2-core coordinator at once, 56 had no first line within 1.5 s. The slowest took 2.35 s, and in the other three bursts 0.21 to 0.92 s. |
| `cancel`, through another coordinator | `the_test_was_real` | One worker of seven was nearly idle just before the cancel, so the trial shows nothing of that one. The other six stopped in time. |

## Seen, but not judged

- **Every p99 is about twice that of the check before**: 3.18 s against 1.73 in `rush`, 5.72 against 2.65 on seven machines, and 4.09 against 2.30 on three.
  Intervals now [allow for the largest key](../the-largest-key.md), and so need more rows. But the two builds were not timed side by side, and the virtual machines were other ones.
- **In `embedded` the p99 to a usable answer was 9.4 s**, over 603 queries. Its only coordinator is killed, paused and cut off, so there is nowhere to move to.
- **One analyst in `rush` waited 17 s, and one on seven machines 16 s.** Their coordinator was cut off from the workers. The suite's clients do not move on when it says `waiting`.
