# A layout that holds still under load

**The problem.** In the first runs of the fault suite with projections, the advisor undid its own work.

- In `overload`, seed 3, it dropped the projections in use for a wider one. Only in dropping them did it learn that it underestimates sizes, so a second later it
  dropped the wider one too, and built the first again. Each new leader had forgotten, and did the same. Capacity fell from 24 answers a second to 9.
- In `rush` it made seven projections of the same table in eight minutes, some for the sake of one rare column. A build took 80 s or more on that busy cluster, and only one of them ever
  served. The p99 was 13 s. While that one did serve, the median wait fell from 8 s to 0.35 s.

| Option | |
|---|---|
| Build the new one first, over the budget | The budget is disk that an admin has counted on. Not built. |
| Change nothing while the cluster is saturated | A large cluster always has a few urgent queries, and a bad layout would keep it saturated for good. Not built. |
| Keep what has been learned about sizes in the catalog | It is there already, in the projections that have been built. **Estimates go by those.** |
| **Weigh what is gained against all that is displaced** | A wider projection serves the old wishes too, but not until it is built. So they count as lost, and twice, for as long as they are being asked. After 5 s without them the change is free. |

**The cost.** If the budget has no room for both, a cluster that is never quiet does not widen a projection for a cheap query.
A leader still forgets that a projection which has been dropped turned out too large, so the next may try it once more.

## A build that never ends

With two corrections a second, an exploring question cost twice what it did without. We suspected the partners' caches, and a flat profile seemed to agree, with a gather at its top. Call stacks showed otherwise:
34% of the cluster's time went to dealing rows for one projection, which five distinct counts had wished for. Every UPDATE emptied it, so it was never built, and meanwhile its table was not compacted.

| Option | |
|---|---|
| Take corrections into a copy | Its rows would have to be found by a key that it may lack. Not built. |
| Wait for a lull before building | Its pending segments would still hold up compaction. Not built. |
| **Drop it once it has been emptied three times unread** | It then waits as one that outgrew the budget does. The rule counts, and so does not depend on the machine's speed. |

With 50 million events, 100 analysts and two corrections a second, on eight shared cores, a question cost 0.67 and 0.55 core-seconds in two runs of 50 s. The earlier build took 1.60 in the one run between them.
The new build also had [codes by row that outlive a change](codes-by-row.md), and the two gains were not timed apart. A trial of such a projection still takes the idle cores for about 4 s. An admin's projection is built again however often it is emptied.

## A build is not a cancelled query's work

`cancels` failed once at `b81041c`, with a third of a core in use 2 s after a cancel. The log had a projection created in the millisecond before that second began, as the contract requires after five askings.
From outside the two cannot be told apart. So each scenario of cancels now runs twice: with a fixed layout, and with its projections already built. A reviewer found the limits and timings unchanged, and three gaps:
nothing cancels during a build, nothing proves that the second kind reads its projections, and `make test` has only the first.
`cancels_in_company` has since closed the first gap, and a look at the plans in `cancels_auto` the second (K07). `make test` [now runs both kinds](bugs/k07-tests-that-were-less-strict.md).
