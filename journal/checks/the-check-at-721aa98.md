# The check at 721aa98

The full run before [that at `3868891`](the-check-at-3868891.md), as it was reported.

The engine at `721aa98` and the suite at `4054765`, each scenario once with seed 1: 194 faults, 4,822 loads and 33,210 queries.
**No rule was broken.** [Three things were seen](#seen-but-not-judged) that no rule judges.
One later change to the engine, `d3b28c1`, only merges helpers that were written twice, and has had only `make test`.
In [the check before](the-check-at-3d0079f.md), on a busier host and before several mends, five runs missed a time limit.

On one host, `make faults FAULTS=NAME` repeats a row. `cancels` had 24 cores, and each of the others 8, four at a time.
The load average was 2 to 151.

| | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush` | 19 | 703 and 93 | 5,180 | 890 | passed |
| `embedded` | 9 | 83 and 15 | 958 | 438 | passed |
| `old_catalog` | 6 | 161 and 37 | 3,026 | 1,964 | passed |
| `old_etcd` | 4 | 19 and 3 | 219 | 156 | passed |
| The six other storms of events | 72 | 496 and 84 | 7,363 | 4,893 | passed |
| `pile_ups` | 26 | 79 and 12 | 844 | 594 | passed |
| `blackouts` | 24 | 72 and 11 | 694 | 499 | passed |
| `repeats` | | 4 | 2,040 | 707 | passed |
| `stragglers`, `every_copy_slow` | 2 | 6 | 2,400 | 429 | passed |
| `cancels`, `strangers` | 10 | 3 | 96 | | passed |

## On separate machines

Virtual machines of 2 cores, each with a worker, were started as [the runbook](../../deploy/README.md) says. Of seven, three also had
a coordinator and a catalog member. Clients ran on another, by [afar.py](../../tests/faults/afar.py). The machines' provider made the faults,
which no script here does. A power loss drops unsynced writes.

| `afar.py` | Faults | Loads acknowledged, and torn | Queries | Exact answers | |
|---|---|---|---|---|---|
| `rush --seconds 500 --rest 1`: 60 million rows on 7 machines | 11: one 10x slower throughout; power lost by two in turn, and by all; a pause; three cuts; a slow disk; a slow, lossy network; a coordinator's machine destroyed and replaced | 733 and 117 | 4,160 | 652 | passed |
| `rush --seconds 500 --rest 0.3 --rows 8000000`: the embedded catalog, on 3 | 5: power lost by all three times, and by the coordinator's twice | 1,582 and 303 | 4,027 | 647 | passed |
| `work --seconds 215 --rest 0.2`: music, on 7 | 5: power lost by all three times; two cut off together; a pause | 881 and 186 | 1,403 | 858 | passed |
| `cancel --queries 200`, four times, on the same 7 | 1: two workers cut off | | 800 | | passed |

The watchers of processor time had died before those four cancels, in a power loss. So the four were played once more, on new machines, to take that measurement; they passed
then too. They are counted once.

## Outcome

| Promise | |
|---|---|
| 1. Loads | None of 4,822 was lost, missing from a later query, counted twice or seen in part. |
| 2. Intervals | No cell was short by the judge's measure, which allows three standard errors. The lowest of `repeats` covered 95.6% of 120 runs. The lowest over a whole storm covered 90.5% of 95; that question [covered 96%](third-check.md#false-leads) over thousands of seeds, in an earlier build. Under stragglers every cell covered 96.3% or more, where [a model of naive merging](../../tests/faults/judge/naive.py) covers 0.0%. |
| 3. Exact | All 12,727 equalled DuckDB's, and every uncancelled query ended in time. |
| 4. Fractions | None fell or was clamped, and no bound narrowed on missing data. No query needed a replay to excuse it. |
| 5. Cancelling | On one host, 13 trials in 9 ways: 11 to 24 cores before, and at most 0.15 from 2 s after. Uncancelled, 24. On seven machines, all 600 cancelled streams ended within 0.5 s, through either coordinator and with two workers cut off; over 12 cores were in use before, and at most 0.07 from 2 s after. |
| Usable, p99 of the mix and the headline | 1.73 and 1.72 s over 3,896 queries in `rush`. On seven machines 2.65 and 2.85 s over 3,354, and on three 2.30 and 2.38 s over 3,111. Those two leave out queries that met a power loss of every coordinator. Each had over 6 queries a second, and at most 9 running on to exact. |
| Focus, backups, drops, restarts | No focus was lost. All 49 restored backups were right. 469 dropped tables stayed gone, and the 211 on one host left the disks. The rolling restart failed nothing. |
| A line a second | No stream fell silent or began late, but where a fault excuses it. When 200 heavy queries reached a 2-core coordinator at once, the slowest first line took 0.54 s. |
| Strangers | None of 257 attempts without the right got in, and all 35 with it did. |

## Seen, but not judged

- **In `embedded` the p99 to a usable answer was 10.8 s**, over 508 queries. Its only coordinator is killed, paused and cut off, so there is nowhere to move to.
- **On seven machines, three analysts waited 16 to 17 s.** Their coordinator was cut off from the workers for 15 s, and said `waiting`.
- **Six of 200 cancels through another coordinator were answered 404**, `unknown_query`, although each query had ended as `cancelled`. The second time it was 13.
