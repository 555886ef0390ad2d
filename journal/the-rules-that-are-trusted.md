# The rules that are trusted

Each search for wrong answers found more in DataFusion's optimisers, and each had been met with a guard of its own. So rules
are now let in by name, and only with a reason. That settles Q05, Q06, Q07, Q14, Q24, Q25, Q27, Q28 and Q29.

| Rules | What became of them |
|---|---|
| Subqueries to joins, `ANY` and `ALL`, the keys of joins | Kept, since nothing runs without them. `correlated.rs`, `unknowns.rs` and `null_keys.rs` choose what they are shown. |
| Constant filters and limits, outer joins to inner ones, moving limits, one `DISTINCT` as a grouping | Kept. They are short, and were read. |
| Dropping unused columns | Kept, and kept from merging the projections that it gets wrong (Q26). |
| Simplifying expressions, moving filters, flattening unions, `DISTINCT` as a grouping | Replaced by plainer ones. |
| Common subexpressions, empty relations, constant keys, needless joins and sort keys, cross joins, leaf expressions | Off. The crate `exact` orders joins by itself. |
| Placing sorts and shuffles | Replaced by `arrange.rs`, which skips none and moves none. |
| Every other rewrite of a physical plan | Off. |

DataFusion's issues name more in the same rules, none of which can now reach a plan: the simplifier's NULLs (24246, 24379) and
lossy casts (22142, 25095), limits that are lost or pushed too far (21169, 24272), a sort below a limit (25378), and unions
as filters (25071). Two others are in a rule that is kept, and `unknowns.rs` spells both out first: `NOT IN` of a constant (25340)
and a correlated one (25336).

## What it cost

CPU of all nodes for an exact-only query, on 400,000 rows and two workers, as the mean of five on a busy machine. The later build had
our own crates at a lower level of optimisation, so these overstate the cost.

| Query | Before | After |
|---|---|---|
| The first ten by an order | 28 ms | 40 ms |
| Two windows by one key, then ORDER BY and LIMIT | 226 ms | 264 ms |
| A shuffled join, grouped | 100 ms | 132 ms |
| `COUNT(DISTINCT text)` beside `COUNT(*)` | 104 ms | 150 ms |
| A CTE with a window, used twice, each time for one partition of forty | 32 ms | 284 ms |

An expression that is written twice is computed twice. What follows a sort or a grand total has one stream until its next shuffle. For
estimates, an outer query's comma joins are made in the order in which they were written. No stored format changed.

## The random queries

They had missed all of this, so `random/composed.rs` now stacks any steps on any others, with the same six names at every step, and
`random/changing.rs` deletes, grows the partitions, and builds and drops a projection between queries. Queries with estimates are also resumed.

On 255d56e, about 1,000 of them found Q24 (a count of 1 for 17,144), J01 (another column's sum), Q27 (as its failed comparison), Q07, Q26 and Q29. The
generator was still being adjusted between those runs.

On the mended engine 14,672 were asked, in seven worlds, and no answer differed from DuckDB's. That is well short of the 100,000 that were wanted.
Three were refused because a part that is run once was all of a subquery, and one was nested too deeply for the parser. The first is mended, and the generator
now nests less. An earlier run found a sort that ran out of memory on the one large batch that a window gave it, so such a batch is now cut.

Another 100,800 were then asked, in 98 new worlds, and no exact answer differed from DuckDB's. Only 2,240 of them, in ten worlds, were of large tables.

| Build | Queries |
|---|---|
| 437cddb | 44,800 |
| aa2fe7b and 439d4da, before they were rebased | 8,960 |
| 3ffe6fc | 21,504 |
| 0a59a75, likewise | 18,816 |
| 03f959a, likewise | 6,720 |

Five were reported for intervals that covered 38% to 58%. The check pairs rows by the columns that are not estimated. In the two that were run again by hand
those repeat, under a LIMIT, so it had compared different rows. The other three were not run again.
