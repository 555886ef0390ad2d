# What random queries found

`tests/cluster/random` builds a *world* from a seed: a cluster, three skewed tables in a random layout, and 200
queries. Each is compared with DuckDB. `make test` runs four worlds. For more:

```
WORLDS=1000..1040 cargo test --release --workspace --test cluster random -- --nocapture
```

## The count

The first run fell short of 100,000 queries. 84,042 were equal, on four builds, with fixes between them. A world's queries
change when the generator does, so repeat a row at its own commit.

| Commit | Worlds | Equal | Not equal |
|---|---|---|---|
| 9400ecc | 100 to 195 | 19,196 | 3 ours, 1 DuckDB's |
| d5b0e56 | 75 from 200 up | 14,850 | 3 ours, 1 DuckDB's; 146 lost when DuckDB ran out of memory |
| dcfbd66 | 35 from 400 up | 7,000 | none |
| e34ffdc | 215 from 1000 up | 42,996 | no wrong answer; 2 took over 60 s; DuckDB ran out of memory on 2 |

The second took worlds 2000 to 2582 (but for 2575), each on the newest build, at the lowest priority on a host at a load
of 60 to 260. Of 116,400 queries, **116,121 were equal**. Most builds were made just before their commit was rebased,
and so lack a few of its neighbours. From world 2218 the generator also draws [analysts' idioms](../analysts-sql.md).

| Commits | Worlds | Equal | Not equal |
|---|---|---|---|
| d42dbd0 to 083ab9e | 2000 to 2217 | 43,598 | 1 took over 60 s; DuckDB ran out of memory on 1 |
| 01ceb37, 8ecd836 | 2218 to 2271 | 10,529 | 271 refused, by one misread operator |
| 99d4e55 to d5217be | 2272 to 2520 | 49,795 | **1 wrong**; 3 took over 60 s; DuckDB ran out of memory on 1 |
| e9567b3 | 2521 to 2582 | 12,199 | DuckDB ran out of memory on 1 |

After the last tidying, at 4ae2739, worlds 4000 to 4019 gave 4,000 equal answers of 4,000, and none took over 3 s of CPU.
The generator has blind spots all the same: [queries written by hand](../what-datafusion-answers-otherwise.md) found what it could not.

About one query in five showed an estimate before its exact answer. Only exact answers and the shape of the stream
are judged here, not intervals.

## Our bugs

The smallest form of each is in `tests/cluster/sql/found.sql`.

| Seen | Cause |
|---|---|
| `SUM(CASE WHEN .. THEN integer ELSE decimal END)` lost its cents | Before coercion DataFusion types a CASE by its first branch, and the sum was built on that type. |
| `GROUP BY a, a` returned another aggregate's values | The schema has the key once and the list of keys twice, so every later column was off by one. |
| `a LEFT JOIN b .. JOIN c ON c.k = b.k` ran for minutes | c could not reach a by way of an optional b, so it met every row. Such a left join is now inner. |
| `x IN (0, 7) AND x NOT IN (0, NULL)` matched rows | DataFusion merges two IN lists as sets, forgetting NULL. |
| An exact-only query failed with "physical input schema should be the same" | DataFusion's two planners disagree on whether a CASE can be NULL. The check is off. |
| `a JOIN b ON a.k = b.k JOIN c ON a.j IS NOT DISTINCT FROM c.j` had too many rows, or in the other order too few (world 2486) | When DataFusion reorders joins, it gives all of them the last one's rule for NULL. It is now shown only plain equalities (e9567b3). |
| The last digit of a decimal's percentile | Twice. DuckDB truncates differently above 18 digits; and below, it rounds once, as a fused multiply-add does. Of 100,000 groups, the unfused formula differed in 2,992, the fused in none. A DuckDB built for another processor may differ. |

## DuckDB's

Version 2.0.1 dropped a row that passes HAVING, and failed a valid query with a cast to INT8. Both go away with its
`statistics_propagation` optimiser off, so the test turns it off. One query grew it to 103 GB; it now has 4.

## Slow

All had the right answer, or would have had. Times are core-seconds.

| World | CPU before | Cause | Mended by | After |
|---|---|---|---|---|
| 1060 | 116 s, and no end | Not the second pass, as was guessed. Online, both sides of an aligned join had one hot key, and the driver was not folded because its *average* run was short. | Folding it whenever an aligned join fans out (dd59fad). | 7 s |
| 1011 | 24 s | DataFusion lists every matching pair even for `NOT IN`. | The subquery is made distinct first (dd59fad). | under 3 s |
| 2152 | 57 s, and no end | A join fanned out, and the next one, to a table of one row, dropped nearly every pair. | The small table is joined to its partner first (8ecd836). | under 3 s |
| 2313 | 61 s, and no end | As 1060, but the fold merged only neighbours, which differed in their groups. | That fold hashes (45b40ca). | under 3 s |
| 2326 | 35 s | A hot key met itself before the small table that drops most of the pairs. | See below (a642db0). | under 3 s |
| 2414 | 104 s | The same. | | under 3 s |

World 2414's query had been given up after a minute, and might have been endless. It is not: on a quieter host it
ended within the minute, equal to DuckDB. The rule from 2152 did not apply, because it went by the *average* fan-out, and a
hot key hides in that. The rule was strict for a reason: a table that is joined to a small one first can no longer be folded,
which is far worse. But in both queries the small table asked for a nearly unique column, so there was nothing to fold
anyway. In that case it is now joined first whenever the key can repeat at all. Not built: counts of hot values for every
column, or folding above a join on the right side. Either would cover the general case, which remains.

## A misread operator

As soon as the generator wrote `a IS NOT DISTINCT FROM b AND c`, every such query was refused. The parser takes all
that follows the operator for its operand. With boolean operands the query would have been accepted, and
answered wrongly. The tree is now regrouped (99d4e55).
