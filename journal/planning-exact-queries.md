# Planning exact-only queries from statistics

**Problem.** DataFusion joins tables in the order of the FROM list, picks sides from statistics that are lost above a
filter or a window, and knows nothing of our shard keys. At 8cd8b4f and scale 3, the exact-only queries of TPC-DS took 8.2
times DuckDB's CPU, and those of TPC-H 6.1 times. TPC-DS 39 took 94 core-seconds to DuckDB's 0.4.

| Option | |
|---|---|
| Give DataFusion column statistics | It would choose build sides better, but it does not reorder joins. Not built. |
| Order the joins once, from estimates | A filter on a calendar table keeps 0.5% of its rows and 20% of the sales, and no statistic of ours can see that. Not built alone. |
| Turn on DataFusion's dynamic filters | They pass through shared memory, from the rows that one task has seen, so across nodes they are wrong. |
| **Run the small sides first, and plan again** | Built. It gives true sizes, key filters for every scan, shared CTEs and work that outlives a loss, by one mechanism. The price is a round trip for each batch of parts. |

The steps that need no shuffle are fused with their scans into a leaf that DataFusion cannot see into. Telling it that a scan is
hash-partitioned would have been less code, but it would then join such a scan with rows that it had hashed its own way.

Distinct counts come from a HyperLogLog of 64 registers. The segments' own counts do not add up: a column whose values come in
runs looks fourteen times narrower in one segment than it is. The catalog merges the sketches as loads commit.

## Measured

Core-seconds to the exact answer, on four workers of a shared host at a load of 15 to 80. DuckDB 1.5.5 has 32 threads and 8 GB.
Every answer was equal to DuckDB's.

| Exact-only queries | Before (8cd8b4f) | After | DuckDB |
|---|---|---|---|
| TPC-DS, scale 3 | 549 | 97 | 67 |
| TPC-H, scale 3 | 36 | 8.8 | 5.9 |
| TPC-DS, scale 10 | | 265 | 339 |
| The same without query 22, on which DuckDB took 140 | | 253 | 199 |
| TPC-H, scale 10 | | 18 | 18 |

The rows for scale 3 are from before keys of text filtered anything. That took TPC-DS 4 from 3.6 times DuckDB's CPU to 0.9.
With 6 GiB a node at scale 10, all 99 finish: 39 takes 1.4 core-seconds and 72 takes 4.5, while 67 spills and takes 133.
What is left is mostly 67 and 23, whose partial aggregates barely shrink wide keys of text. Aggregating below the join, by the
narrow key, is the next thing to try.

750 random queries of up to five tables, with outer, semi and anti joins over grouped, limited and united subqueries, were
put to three layouts. All 730 that DuckDB answered in two seconds were equal.

## Estimates that come after the exact answer

At scale 3, TPC-DS 17, 25, 29 and 72 had estimates, and took 12 to 150 core-seconds, since each sends a whole table of sales to every
worker before its first round. The exact-only path answers them in 0.4 to 4.5 at scale 10. So a plan that would gather
so much is refused its estimates (`online/source.rs`). The first rule counted only the copies, and caught TPC-H 9 too, whose
online plan cost only twice DuckDB's at scale 3. A side with many rows for each key now counts for more, and 9 keeps its
estimates. That has a price: at scale 10 it takes 32 core-seconds, where the exact-only path took 7.7 and DuckDB 7.2.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### The plan comes from statistics

The order of a FROM list does not matter. The planner knows each column's range and NULLs from the segments, and its
distinct values from a sketch that the catalog keeps for each table. It searches for the cheapest tree of joins, and gives
each one of three exchanges:

| Exchange | When | What moves |
|---|---|---|
| Aligned | Both sides are sharded by a key of the join | Nothing. A GROUP BY that includes a shard key with no NULLs moves nothing either. |
| Broadcast | One side is small | That side, to the coordinator and then to every worker. |
| Shuffle | Otherwise | Both sides, to one receiver for about each 250,000 rows. |

A side that is to be broadcast is run first and *materialized* on the coordinator. The rest is then planned again, with
its true size. Its keys become a filter on every scan that they can reach, which drops rows before they are decoded and
skips whole segments. A subquery used as a value is materialized too, and so is an aggregate that the query holds twice.

One result may take 64 MiB, or a sixty-fourth of the coordinator's memory. A side that turns out larger is shuffled.

Since the order is settled only as the query runs, `EXPLAIN` shows the joins as they were written. A coordinator started
with `BALLPARK_LOG=warn,ballpark_exact=debug` logs each plan that it runs, and each result's expected and true rows.

### Listing rows

| The query | Reads |
|---|---|
| Wants a few values of the shard key, by `=` or `IN` | Only their partitions, where it seeks them. If those are small and the key is about unique, the coordinator does so by itself. |
| Lists one table under a `LIMIT`, with no filter or order | Only as many segments as have that many rows. The coordinator reads under 50,000 by itself. |
| Lists the first rows of one table by an integer, a date, a timestamp or a short decimal with no NULLs | That column first, and the others only for the rows that can be among the first. With no filter, the segments' ranges rule most of them out. |

### Hot keys

If one of several joins lists over 32 pairs for each row that it takes, and millions besides, the query starts again with a full semi-join reduction. Each table first loses the rows
that any of the joins would drop by its keys, and by up to two comparisons. That reads every table once for each of the others. It does not help where only that same join's inequality, or a key made from two tables, drops the pairs.
Both sides of a `FULL JOIN` lose the keys of which no pair gets through the filters and joins above it, up to any outer join that may pad its rows. An outer join's condition on one side alone becomes one more key.

An `EXISTS` that compares one column of its subquery, beside its keys, looks only at each key's least and greatest values. One with two comparisons, or with one that computes,
starts again with a sort once it has tried over a hundred million pairs.

### Parts that are used twice

A CTE, a view or a subquery that a query holds twice might not give the same rows twice: floats add up otherwise in another
order, and a `LIMIT` or a window breaks ties as the rows come. Such a part is run once, and `EXPLAIN` shows it under `Once`.
So is a CTE that calls `random()`; each use of a view or a subquery has random numbers of its own. All its rows and columns are
computed, whatever its uses filter. If they are too many to materialize, they go to the coordinator's disk, and the steps
that read them run on the coordinator alone.

### Which rewrites are trusted

Rules are let in by name, in `sql/rules.rs`. DataFusion's turn subqueries into joins, find the keys of joins, move limits
and drop unused columns. Expressions are simplified and filters are moved by short rules of our own. None of DataFusion's
rules for physical plans rewrites one: each step that needs an order or its keys together gets a sort or a shuffle of its own
(`exact/physical/arrange.rs`). A finished plan is checked for the order, the limit and the columns that were asked for.

### Projections and joined columns

Where all the joins below an aggregation can be [read as columns](planning-joined-columns.md#joined-columns) of one table, they give way to one scan, and no row moves for them.
That holds for the second pass of a percentile too. It does not for writes, for `"without": ["estimates"]`, or for a query that has given its estimates up.

This path reads tables, and never their projections. But if an aggregation in the query could read one, the query runs as
[a nested one](nested-queries.md#the-rules-in-force) with no estimates: its aggregations are read as blocks, and only the rest comes here. Such queries count
towards building projections too. One that only lists rows, or has a window over rows, gains nothing from them.
