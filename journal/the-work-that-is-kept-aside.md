# The work that is kept aside

`07c3d5eb` holds all the work after `a220714` that CI refused: masks, side files, schemas, keys, zones, ASOF joins, and much on speed. `155ca6c9` restores the tree of `a220714`,
and reverting it brings that work back. Both have a catalog format 16 and a protocol 13 or later, **with different meanings**, so that work needs new numbers when it returns.

## What it measured

These are its own figures, mostly of one run each. Its `journal/checks` has the methods.

| | |
|---|---|
| The flat mix, CPU against DuckDB's exact answer | 2.96x less to exact, 6.0x to usable |
| The headline at 400 million events | 19x less to exact, 92 to 111x to usable |
| Exploring, p99 | 0.66 s, and 0.77 s beside corrections |
| 4 billion events on 40 machines, p99 | 3.55 s with three copies, 16.9 s with two |
| 1,000 workers | 1.47 s with no writes. With writes they collapsed. |

## Its bugs

| Entry in its `journal/bugs` | At `a220714` | |
|---|---|---|
| rows-that-follow-their-positions | Shown, as AA01 | Mended, with its scan statistic |
| an-instant-lost-its-zone, parameters-were-described-as-texts, a-span-as-a-parameter | Shown | Taken, without its refusal of older columns |
| what-comes-late-in-a-file, two-finds-that-came-late (Parquet) | Shown | Its tests are taken. The first is mended otherwise. |
| a-query-waited-for-its-own-memory | Shown: a lone query was refused five times | Taken |
| four-gaps-in-signing-in | Three shown by a model tester | Taken |
| a-crowded-worker-fell-silent, an-idle-catalog-looked-busy, budgets-that-fill-a-coordinator-together | The same code; not run | Taken, as cures for tests that fail by chance |
| a-fork-by-an-unacknowledged-change | Shown, as W37 | Its argument and its test are taken. Open. |
| a-hopeless-spill-was-tried-twice, a-shuffled-join-in-small-steps | The same code | Left, as work on speed. The first's test runs alone. |
| a-distinct-count-of-no-rows | Its test passes with no fix | |
| a-node-that-ended-in-the-random-queries | Never diagnosed | |
| a-join-missed-rows-after-an-alter, an-undo-missed-a-join, retention-starved-by-deletes, what-a-feed-remembers, partners-that-no-budget-counted, a-restore-forgot-the-owner, s39-an-idle-connection-grew, what-schemas-and-uploads-let-through | By reading, only in features that it lacks | |
