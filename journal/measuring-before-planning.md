# Measuring filters before a plan is settled

## The problem

The planner took every filter that is no range to leave half of a table. `p_name LIKE '%green%'` leaves a twentieth, so
TPC-H 9 joined its parts late and in the wrong shape. And TPC-DS filters its facts only through `date_dim`, so no query ruled out a segment.

## Options

| Option | Outcome |
|---|---|
| Keep a sample of each table in the catalog, and try filters on that | Not built. It would be stored rows that every coordinator holds and every correction must purge, and a sample gives no exact range to prune by. |
| Change the plan between rounds | Not built. Totals of one design cannot be added to another's, so it would begin again anyway. |
| Prune at the workers, by the keys of a broadcast | Not built. The coordinator would still list and schedule every segment, and the fractions would count rows that are never read. |
| **A pilot: try the filters on the workers, and plan again** | `f8a2a62`. It costs a round trip, and at most three. What it reads depends only on the snapshot, so a resumed query comes to the same plan. |

## The result

Scale 10, four workers, core-seconds to the exact answer, one run each on a host with a load over 100. "After" is `f3a5cec`, and so includes
[the perfect hash join](perfect-hash-joins.md). "Before" is a build of half an hour earlier, with neither.

| Query | Before | After | DuckDB |
|---|---|---|---|
| TPC-H 9 | 9.1 | 2.6 | 5.2 |
| TPC-H 3, 5, 7, 8, 10, 12, 14 and 19 together | 10.8 | 11.1 | 13.1 |
| TPC-DS 42, 52 and 55 together, each of one month | 0.72 | 0.32 | 1.0 |
| TPC-DS 72 | 19.1 | 4.2 | 2.1 |
| TPC-DS 3, 7, 19, 26, 43 and 96 together | 3.8 | 2.7 | 3.1 |

## What it does not do

A calendar's filter becomes one range, so every November is nearly all of time. The driver's own filters are not measured, and nor
is what two filters leave together across a join.
