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
