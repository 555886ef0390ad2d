# The check at 3d0079f

The full run before [that at `721aa98`](the-check-at-721aa98.md), as it was reported. [The fourth check](fourth-check.md) looked into its failures.

The engine at `3d0079f` and the suite at `fc57329`, each scenario once with seed 1. **No load was lost, no answer was wrong,
and no interval was short. But five runs missed a time limit**, and so failed: [see below](#what-failed). The same check
of `4f06b18`, which lacks only three mends to the SQL dialect, broke no rule. One later change, `37fa00a`, mends
[a race in loading](../bugs/in-loading.md#a-parcel-whose-two-holders-were-both-lost), and has had only `make test`.

On one host, `make faults FAULTS=NAME` repeats a row. `cancels` had 18 cores, `rush` had 8, and the others ran three at a time on 10.
The load average was mostly 60 to 216.

| | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush` | 19 | 664 and 88 | 4,959 | 845 | passed |
| `embedded` | 9 | 161 and 33 | 1,856 | 526 | **failed** |
| The six storms of events | 72 | 569 and 102 | 5,487 | 3,606 | passed |
| `pile_ups` | 26 | 128 and 19 | 846 | 585 | passed |
| `blackouts` | 24 | 162 and 33 | 789 | 541 | **failed** |
| `repeats` | | 4 | 2,040 | 458 | passed |
| `stragglers`, `every_copy_slow` | 2 | 6 | 2,400 | 429 | passed |
| `cancels`, `strangers` | 10 | 3 | 96 | | passed |

## On separate machines

Virtual machines of 2 cores, each with a worker, were started as [the runbook](../../deploy/README.md) says. Of seven, three also had
a coordinator and a catalog member. Clients ran on another, by [afar.py](../../tests/faults/afar.py). The machines' provider made the faults,
which no script here does. A power loss drops unsynced writes.

| `afar.py` | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush --seconds 500 --rest 1`: 60 million rows on 7 machines | 11: one 10x slower throughout; power lost by two in turn, and by all; a pause; three cuts; a slow disk; a slow, lossy network; a coordinator's machine destroyed and replaced | 801 and 136 | 4,069 | 631 | **failed** |
| `rush --seconds 500 --rest 0.3 --rows 8000000`: the embedded catalog, on 3 | 5: power lost by all three times, and by the coordinator's twice | 2,147 and 384 | 4,413 | 763 | passed |
| `work --seconds 215 --rest 0.2`: music, on 7 | 5: power lost by all three times; two cut off together; a pause | 1,203 and 246 | 1,661 | 979 | passed |
| `cancel --queries 200`, four times, on the same 7 | 1: two workers cut off | | 800 | | two **failed** |

## Outcome

| Promise | |
|---|---|
| 1. Loads | None of 5,848 was lost, missing from a later query, counted twice or seen in part. |
| 2. Intervals | No cell was short by the judge's measure, which allows three standard errors. The lowest of `repeats` covered 95.5% of 120 runs. The lowest over a whole storm covered 90.0% of 100; that question [covers 96%](third-check.md#false-leads) over thousands of seeds. Under stragglers every cell covered 95.8% or more, where [a model of naive merging](../../tests/faults/judge/naive.py) covers 0.0%. |
| 3. Exact | All 9,363 equalled DuckDB's. **Eight queries had not ended after 60 s.** |
| 4. Fractions | None fell or was clamped, and no bound narrowed on missing data. |
| 5. Cancelling | On one host, 13 trials in 9 ways: 11 to 18 cores before, and at most 0.18 from 2 s after. Uncancelled, 18. On seven machines, through either coordinator, by disconnecting and with two workers cut off: 11 to 13 before, and at most 0.14 after. |
| Usable, p99 of the mix and the headline | 1.79 and 1.78 s over 3,803 queries in `rush`. On seven machines 3.63 and 3.42 s over 3,352, and on three 1.28 and 1.17 s over 3,188. Those two leave out queries that met a power loss of every coordinator. |
| Focus, backups, drops, restarts | No focus was lost. All 53 restored backups were right. 518 dropped tables stayed gone, and the 204 on one host left the disks. The rolling restart failed nothing. |
| A line a second | **86 first lines were late.** No stream that had begun fell silent. |
| Strangers | None of 258 attempts without the right got in, and all 35 with it did. |

## What failed

None of these was run again, or mended.

| Run | Rule | |
|---|---|---|
| `blackouts` | `reaches_exact` | Five queries that were caught when nearly every process was killed had not ended 60 s after they were asked. The cluster was down, or being started node by node, for 36 s of that. All five had resumed. |
| `embedded` | `reaches_exact` | Three focused queries with `max_step` 0.01, and so over a hundred rounds each, were at 48% to 74% after 60 s and two or three faults of their only coordinator. |
| `cancel`, twice | `a_line_each_second` | When 200 heavy queries reached a 2-core coordinator at once, 29 and 56 of them had no first line within 1.5 s. The cancels were in time. |
| `rush` on 7 machines | `a_line_each_second` | One query had no first line within 1.5 s, a second or two after a cut healed. That network was losing packets, but the cause is not known. |

The first two ran at a load average of 130 to 190, where the passing run of `4f06b18` had at most 101.
[The journal](third-check.md) has the findings on the way here, and those of [the check before](second-check.md).
