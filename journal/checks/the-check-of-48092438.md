# The check of 48092438

Each result is the first, unless it says otherwise. `make test` passed on a quiet machine of 32 cores in 1,183 s, with its dependencies already compiled.

## Faults

Nine scenarios ran on seed 61717: those that [the check before](the-check-after-batched-rounds.md) had failed or left out, but for `overload` and `overload_fixed`, which were not run.
All nine began at once, beside the promises' checker and a build. That was too many: the load average reached 276 in the first four minutes.

| Scenario | Result |
|---|---|
| `zones`, `partners`, `workers`, `growth`, `outgrown_catalog`, `coordinators`, `catalog` | Every promise held. |
| `rush` | **Failed.** The p99 was 7.17 s over 3,986 queries, and two cancels took 2.1 and 2.5 s, both at a load of 240 or more. It was not repeated. |
| `embedded` | **Failed.** 65 cancelled queries went on, some for 17 s, and one update showed other groups than its focus. Those that the report lists came at a load of 148 or more. At a load of 30, the same seed kept every promise. |

No answer was wrong in any, and nothing was lost.

## Promises

Seed 84523 broke one rule of 28, once, in 2,565 queries: an estimate moved while the fraction read stood still.
A resumed query of 2,015 rows had read 76%. Its next update gave sixteen groups of one row each their exact counts, and stopped. A later exact answer has the same counts.
The likely cause is a focused round that looked for those groups' other rows and found none, and so added nothing to the rows read. It is not mended.

## The rest

- TPC-H at scale 10: all 22 answers equal DuckDB's, for 0.89 of its CPU. Query 9 took 1.49 core-s. That is one run on a busy machine.
- `make demo` ran in a clone. The wheel was built in another, installed outside it, and answered a query of a CSV file. Neither clone was fresh, and an install from a git URL was not tried.
- `make coverage` was not run.
