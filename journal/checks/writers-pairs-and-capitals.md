# The fixes of writers, exact answers and clauses, after 242eba6c

A model tester used the unchanged programs, lightly optimised, as separate processes on three shared cores. Most trials ran on
builds that had only the fixes in question. KJ01 to KJ06 repeat on a build with all of them.

## Finds

Each has a file in [bugs/](../bugs) and a test in tests/defects/test_capitals_and_totals.py.

| Kind | Finds | Before the fixes |
|---|---|---|
| Lost rows | KJ05 | Right |
| Wrong answers | KJ01, KJ02 | Refused |
| A wrong answer | KJ03 | The same |
| Needless failures | KJ04, KJ06 | The same, and refused at `CREATE VIEW` |

## What held

- **Writers.** Six clients sent some 1,600 updates, merges, upserts, deletes and new columns through two coordinators. For two thirds of
  them, nodes were killed and paused, and statements were sent again under their ids. The rows and their counts matched a model.
- **Large changes.** Five statements each changed up to 1.9 million of 5 million rows. Their versions were right after a restart.
- **History.** Runs of up to 1,290 versions, with both coordinators killed twice, had `AT`, `RESTORE` and 89 undos in a run checked against a model.
- **Pairs.** About 155 random aggregates and orders over hot keys matched DuckDB, and about 145 took the new path. Sums, averages and
  quantiles of 10^10 and 10^15 pairs were right, or failed as overflows.
- **Spills.** Eleven groupings of 900,000 rows matched DuckDB at `--exact-memory=32`.
- **Clauses.** Of some 65 odd changes and definitions, none had a clause ignored. Some 20 forms of `DELETE .. USING` matched DuckDB.

## Leads

- In one run of the spills, nine or more of twelve queries ended with `out_of_memory`. The host was loaded, and the logs were not kept. It did not
  repeat in five more runs, nor in two on the earlier build.
- An inequality beside a key, under an outer join whose two sides are both read, took from 15 s to over 40 s for some 20 million pairs.
  That was not compared with the earlier build.
- An undo after a `RESTORE` can be refused as "older than the history that is kept", though its load is a minute old.
- Beside a feed of updates and deletes of other rows, every undo of an older small load was refused. The earlier build does the same.
- Not tried: resumed queries over replayed versions, a history that outgrows its memory, and transactions beside claims.
