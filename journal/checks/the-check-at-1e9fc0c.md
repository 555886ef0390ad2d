# The check at 1e9fc0c

The full run before [that at `f6af7db`](the-check-at-f6af7db.md), as it was reported.

The engine and the suite at `1e9fc0c`, each scenario once with seed 1: 194 faults, 4,597 loads and 32,391 queries.
**No load was lost, no answer was wrong, and no interval was short. But [three runs of 24 failed](#what-failed)**, all on separate machines.
In [the check before](the-check-at-3868891.md), at `3868891`, four failed. Only one of those failures was mended in between, so both outcomes count.
[The one before that](the-check-at-721aa98.md), when intervals were narrower and so usable sooner, broke no rule.

On one host, `make faults FAULTS=NAME` repeats a row. `cancels` had 24 cores, and each of the others 8, four at a time.
The load average was 6 to 202.

| | Faults | Loads acknowledged, and torn | Queries | Exact answers | At `1e9fc0c` | At `3868891` |
|---|---|---|---|---|---|---|
| `rush` | 19 | 634 and 86 | 4,786 | 798 | passed | passed |
| `embedded` | 9 | 96 and 16 | 1,057 | 448 | passed | **failed** |
| `old_catalog` | 6 | 158 and 37 | 2,752 | 1,853 | passed | passed |
| `old_etcd` | 4 | 19 and 2 | 212 | 160 | passed | passed |
| The six other storms of events | 72 | 497 and 86 | 7,266 | 5,034 | passed | passed |
| `pile_ups` | 26 | 72 and 11 | 833 | 634 | passed | passed |
| `blackouts` | 24 | 89 and 12 | 722 | 547 | passed | passed |
| `repeats` | | 4 | 2,040 | 1,080 | passed | passed |
| `stragglers`, `every_copy_slow` | 2 | 6 | 2,400 | 429 | passed | passed |
| `cancels`, `strangers` | 10 | 3 | 96 | | passed | passed |

## On separate machines

Virtual machines of 2 cores, each with a worker, were started as [the runbook](../../deploy/README.md) says. Of seven, three also had
a coordinator and a catalog member. Clients ran on another, by [afar.py](../../tests/faults/afar.py). The machines' provider made the faults,
which no script here does. A power loss drops unsynced writes. Each check had other machines, and their speeds can differ twofold.

| `afar.py` | Faults | Loads acknowledged, and torn | Queries | Exact answers | At `1e9fc0c` | At `3868891` |
|---|---|---|---|---|---|---|
| `rush --seconds 500 --rest 1`: 60 million rows on 7 machines | 11: one 10x slower throughout; power lost by two in turn, and by all; a pause; three cuts; a slow disk; a slow, lossy network; a coordinator's machine destroyed and replaced | 726 and 118 | 4,065 | 608 | **failed** | **failed** |
| `rush --seconds 500 --rest 0.3 --rows 8000000`: the embedded catalog, on 3 | 5: power lost by all three times, and by the coordinator's twice | 1,365 and 258 | 3,985 | 630 | **failed** | passed |
| `work --seconds 215 --rest 0.2`: music, on 7 | 5: power lost by all three times; two cut off together; a pause | 928 and 191 | 1,377 | 957 | passed | passed |
| `cancel --queries 200`, four times, on the same 7 | 1: two workers cut off | | 800 | | one **failed** | two **failed** |

## Outcome

| Promise | |
|---|---|
| 1. Loads | None of 4,597 was lost, missing from a later query, counted twice or seen in part. |
| 2. Intervals | No cell was short by the judge's measure, which allows three standard errors. The lowest of `repeats` covered 96.0% of 120 runs. The lowest over a whole storm covered 90.6% of 32, and the next 91.1% of 90; that question has the same seeds in every storm, and [covered 96%](third-check.md#false-leads) over thousands of others, in an earlier build. Under stragglers every cell covered 96.4% or more, where [a model of naive merging](../../tests/faults/judge/naive.py) covers 0.0%. |
| 3. Exact | All 13,178 equalled DuckDB's. **Two queries had not ended after 60 s.** |
| 4. Fractions | None fell or was clamped, and no bound narrowed on missing data. No query needed a replay to excuse it. |
| 5. Cancelling | On one host, 13 trials in 9 ways: 11 to 24 cores before, and at most 0.16 from 2 s after. Uncancelled, 24. On seven machines, all 600 cancelled streams ended within 0.6 s, through either coordinator and with two workers cut off; 12 cores were in use before, and at most 0.11 from 2 s after. Of 6,902 streams that ended as `cancelled`, one had its cancel answered 503, and the rest 200. The 46 cancels that got 404 were of queries that reached exact. |
| Usable, p99 of the mix and the headline | 3.17 and 3.30 s over 3,807 queries in `rush`. **On seven machines 4.99 and 5.19 s** over 3,436, and on three 4.08 and 3.84 s over 3,142. Those two leave out queries that met a power loss of every coordinator. Each had over 6 queries a second, and at most 6 running on to exact. |
| Focus, backups, drops, restarts | No focus was lost. All 46 restored backups were right. 411 dropped tables stayed gone, and the 180 on one host were sought on the disks and not found. The rolling restart failed nothing. |
| A line a second | **75 first lines were late.** No stream that had begun fell silent, but where a fault excuses it. |
| Strangers | None of 258 attempts without the right got in, and all 35 with it did. |

## What failed

No test was changed, and each ran once on each build. **What was not mended is not met, even where one of the two runs passed.**
The journal has the evidence, [for this run](fifth-check.md#the-run-at-1e9fc0c) and [the one before](fifth-check.md#the-run-at-3868891).

| Run and rule | At `3868891` | At `1e9fc0c` | |
|---|---|---|---|
| `rush` on 7 machines, `usable_in_time` | **Failed.** The p99 was 5.72 s for the mix and 6.29 s for the headline, and the limit is 5. Of 54 waits over 5 s, 43 came while one machine was destroyed and another slow. | **Failed.** 5.19 s for the headline. The mix, at 4.99 s, is not counted as met. Of 34 waits over 5 s, 27 began within 10 s of the restart after every machine lost power. | Not mended |
| The same, `reaches_exact` | **Failed.** Seven focused queries with `max_step` 0.01, and so over a hundred rounds each, were at 32% to 95% after 60 s. | **Failed.** One of that kind was at 86%. It was asked while a machine was destroyed. | Not mended |
| `rush` on 3 machines, `reaches_exact` | Passed. | **Failed.** One of that kind was at 86%. Its coordinator had lost power 22 s into it. | Not mended |
| `cancel`, `a_line_each_second` | **Failed.** When 200 heavy queries reached a 2-core coordinator at once, 56 had no first line within 1.5 s, in the burst that was cancelled by disconnecting. The slowest took 2.35 s. | **Failed.** That burst passed, but 75 were late in the burst with the cut, 12 s before it was made. The slowest took 2.81 s, and in the other three bursts 0.39 to 1.38 s. | Not mended |
| `cancel` through another coordinator, `the_test_was_real` | **Failed.** One worker of seven was nearly idle just before the cancel, so the trial shows nothing of that one. The other six stopped in time. | Passed: every worker used over 1.2 cores. The cause was never found, so this is not counted as met. | Not mended |
| `embedded`, `dropped_tables_are_gone` | **Failed.** No query saw the table, but its rows were still on one worker 120 s after the drop, probably in its cache. | Passed. Dropped tables are now swept out of the caches. The record does not show whether any of these 18 had been in one. | Mended |

## Seen, but not judged

- **Every p99 of the mix is nearly twice that at `721aa98`**: 3.17 s against 1.73 in `rush`, 4.99 against 2.65 on seven machines, and 4.08 against 2.30 on three.
  Intervals now [allow for the largest key](../the-largest-key.md), and so need more rows. But these runs were not side by side, and the virtual machines were other ones.
- **In `embedded` the p99 to a usable answer was 11.5 s**, over 594 queries (9.4 s at `3868891`). Its only coordinator is killed, paused and cut off, so there is nowhere to move to.
- **One analyst in `rush` waited 18 s, and four on seven machines 17 s.** They asked as a coordinator was cut off from the workers. The suite's clients do not move on when it says `waiting`.
