# Detours

**The problem.** [A cut between workers](bugs/a-cut-between-workers-stops-queries.md) stopped queries and writes, though the coordinators reached everybody. On 36 machines, with 3 workers cut from 33 after one `UPDATE`, the median query took 46 s. Workers ask each other for twenty kinds of thing: masks, partners, sought rows, side files, shuffle blocks, stages, branches of the merge tree, and copies. Each failed in its own way.

## Options

| Option | |
|---|---|
| The coordinator sends a worker the masks and partners that it cannot fetch | It mends two kinds, and each other needs a cure of its own. Estimates would still be lost. Not built. |
| The coordinator fetches everything, and runs the query alone | It ends, at a thirty-sixth of the speed, and no write is helped. Not built. |
| Workers report their broken links, and the coordinator plans around them | No plan helps where a holder needs a mask from beyond the cut. It is kept, for exact-only queries that have no detour. |
| The coordinator forwards each request on its own link | All askers would share one HTTP/2 window, so a stalled stage could stop the coordinator's own calls. A forwarded request would also carry the coordinator's rights. Not built. |
| **The coordinator carries the bytes of a connection** | Chosen. It lies below every kind of request, the workers' TLS stays end to end, and the kernel does the flow control. |

## When a link turns

Silence alone is no reason, since a paused or starved worker is silent by every way. A failed TCP connect would miss a path that loses only large packets. So a link races two padded pulses on new connections, and turns only if the other way wins in spite of the present one's head start of 100 ms. It first asks the coordinators whether they hear the worker, so a dead one costs no handshake.

At first a silent detour went back to the direct way whenever its coordinator did not hear the worker at once, or moved to whichever coordinator replied first. Each turn ends the link's requests, and on starved cores workers are often silent for a moment. Now the present way is one of the two that race.

A first test cut each worker from itself too, and an exact-only join then took 31 s. A worker reads its own stages through the network, and did not ping itself as it does its other sources. It does now.

## What it measured

One host, a lightly optimised build, and cores that other programs were using too.

| | Before | After |
|---|---|---|
| An `UPDATE`, with each of four workers cut from all | | 0.9 s |
| The next join | | 25 ms |
| The seven tests of JM01, JM02 and JN01 to JN05 | fail | pass |

The scenario `among_workers` has 36 workers, the analysts' rate of queries and a feed. These two runs were on six shared cores, of which the calm cluster needs three. Each figure is a p99 in seconds, in the cut and in the 20 s after it.

| Cut | First run | Second run |
|---|---|---|
| 3 from 33 | 2.7, 0.2 | 5.9, 1.5 |
| 12 from 12 | 1.2, 4.8 | 3.4, 1.9 |
| 18 from 18, one way | 24, 36 | 3.5, 0.9 |
| Each from all | 39, 38 | 9.8, 3.2 |

Both runs failed the scenario's 5 s. In the first, queries turned slow a few seconds before the third cut, and stayed so to the end. Other tests were found on those cores afterwards, which is the likely cause. In the second, the p99 was already 3.4 s before the first cut.

A third run had a fully optimised build, on eight cores of its own:

| Cut | In it | After it |
|---|---|---|
| 3 from 33 | 2.3 | 0.14 |
| 12 from 12 | 1.5 | 0.16 |
| 18 from 18, one way | 2.1 | 0.09 |
| Each from all | **9.6** | 0.8 |

So the scenario still fails in its last cut, in which every link between workers has to find its detour. The cause has not been established.

## What it costs

About 400 lines came, in `transport/way` and `transport/relay`, and none went. Each pair of workers takes about 0.8 s to find its detour. All that crosses a cut is encrypted twice, and passes through a coordinator's network, repair included. A coordinator carries 2,048 connections at most, which a cut through the middle of a thousand workers would pass. Beyond that, queries fall back as they do with no detour.
