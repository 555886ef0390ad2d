# Estimating queries that go on from their groups

**Problem.** Estimates stopped at one level of aggregation. At 8cd8b4f and scale 10, 10 queries of TPC-H and 11 of TPC-DS stated an
interval. An aggregate inside a subquery stopped 31 of TPC-DS, UNION 12 and windows 11.

| Option | |
|---|---|
| A covariance for each pair of groups | Exact, but quadratic in the groups, and every task would send it. Not built. |
| Run the outer query once for each of 32 resampled answers | It needs no derivatives. But it costs 32 outer queries a round, a rank or a filter flips between them, and nothing in it allows for the rows that a sample lacks. Not built. |
| **Keep 32 replicates of each group's totals, and carry them through the outer query's tangent** | Built. The shuffled join already kept them. The rule's bound goes beside them, and only the rows that are shown are worked out. |

A subquery that decides which rows count could have been estimated too. But each round would then sum other rows, and the last round would
not be the exact answer. So it is answered first.

## Where estimates cost more than they are worth

At scale 10, TPC-DS 17, 25 and 29 took 8 to 13 core-seconds and stated no interval, and 72 took 94 times DuckDB's CPU at scale 1. Each has too many groups for
a shuffle, and so indexed a second table of sales whole. Such a plan is now refused its estimates, and they take 0.3 to 3.3. The first form of that rule
looked at the inner groups of TPC-H 13 too, and cost it its intervals.

TPC-H 17 could be given an interval, by answering its subquery first for just the parts that pass. But that is the whole of the exact
answer's work, so the estimate would come after the answer could have. Not built.

## What broke

| Found by | What was wrong |
|---|---|
| Reading | In `SUM(CASE WHEN key .. THEN total ELSE 0 END) / SUM(total)`, the two bounds cancelled. A share of 99% then allowed a hundredth of what an unseen row outside it could do. |
| Reading | After a left join to groups that pass a `HAVING`, `COALESCE(total, 0)` took a group that had failed by luck for one with no rows. Such columns now have no interval. |
| TPC-DS 9 | A counting subquery had no interval, and a CASE over it showed the wrong branch. |
| The coverage table | Regressions were 10 to 28 times too wide. Summed about the middle of each column's ordinary values, they are 2 to 13 times. |

## Measured

With the changes up to 6904bb7, on four workers of a shared host at a load of 60 to 250, with one timed run of each query. DuckDB 1.5.5 has 32 threads.

| Scale 10 | Equal | An interval before exact | Wanted | CPU to exact, over DuckDB's | Wanted | The worst query |
|---|---|---|---|---|---|---|
| TPC-H | 22 of 22 | 14 | 16 | 0.93 | 1 | 3.1 |
| TPC-DS | 99 of 99 | 47 | 45 | 1.17 | 1.5 | 5.8 |

- TPC-H misses its count. 2 and 20 list rows, and 17 is exact only. 10, 11, 15, 16 and 21 pick among groups of a few dozen rows at most, whose intervals are wider than their values.
- A third of DuckDB's time in TPC-DS is query 22. Without it, the ratio is 1.74.
- TPC-DS 67 was equal, but when asked again with `max_step` it was refused with `out_of_memory`, while the host was short of memory. It was not tried on a quiet one.
- In TPC-H 3 and 18, and five of TPC-DS, the intervals are of groups that lie within one shard key. Those are certain once they are met, so they are the rows found so far.

Coverage was measured at scale 1. With 100 seeds, the 15 queries of TPC-H that state an interval cover 93.0% (query 4, of 500 cells) to 100%, and the median one is 1.2 times as wide
as needed. Of TPC-DS, 29 nested queries had 40 seeds at an earlier commit: the 22 whose rows can be told apart cover 94.5% to 100%, and the median one is 1.35 times as wide.
Queries 5, 47 and 57, with small groups, are 7 to 10 times.

## Not built

- The exact-only path itself reads no projection. Only the aggregations in such a query do.
- A filter on a calendar table prunes no segments of a sampled table. It does on the exact-only path.
- A key of text is never known to have shown all its values, so a mean or the greatest mean over such groups seldom has an interval.
- `MIN` and `MAX` for each shard key; `COUNT(DISTINCT)` by a shuffle; `EXISTS` under an OR; `UNION`, `INTERSECT` and `EXCEPT`; a focus on a nested query.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Errors that span groups

Groups are estimated from the same slices, so their errors are correlated. A block therefore keeps each group's differences within
pairs in 32 bundles, the same for every group. Any linear function of the totals then has 32 *replicates*, whose squares add up
to its variance. Other functions are replaced by their tangents, as [within one group](../docs/estimator.md). The
bound for rows that the sample lacks is carried beside the replicates, so the half-width follows the one rule.

A quotient, a product, a power or a logarithm of estimates is a little biased. In a sum or mean over many groups the errors cancel and the biases do not.
So each value carries its bias, to the second order, and the half-width of such a sum gains one and a half times that of its terms together.

To the first order, a sum over many groups' means is one total, in which each row has the slopes of its own group. So its replicates are pooled, and its bound is the
greatest of any group (`finalize/outer/curves`). A group of only a few units adds all that its mean might be off. So the total of a bid, an index on a fixed basket or a comparison like for like
is narrow once nearly every lane has a few dozen rows in the sample.

A CTE that is used twice is one block, so its errors cancel where they should. Different blocks have different seeds, and theirs never do.

### Groups that have not been met

To a sum of totals, an unseen group is a zero, which the bound allows for. To a count of groups, a mean over them or a `LAG`, it matters
however small it is. So each step of the outer query knows how many rows it may lack:

- None, if it has met every combination of its keys that the stored ranges allow: twelve months of twelve. A join to a complete list allows only the keys on it: 2,000 lanes of a bid's 2,000.
- Otherwise at most what the groups that were barely met suggest. That gives the upper end of a count of groups, and of `COUNT(DISTINCT)`.
  The lower end is what has been seen. The value between them is a guess, and the interval is wide until most values have been met twice.
  Only the lower end is certain: the upper one is widened if the row is picked, or is one of many under a `MIN` or a test.

A sum over means has no interval while a group may be missing, and the notice says so. One lane of a bid that has no shipment at all is enough for that, since no sample
tells it from a lane with one. A sum of squared totals needs no such care: its bias allows for the groups that were missed.

Rows that estimates have picked, by a filter, a rank or a `LIMIT`, are flattered by that, and their intervals are widened as under `HAVING`.
An aggregate *over* such rows has no interval.

### What is taken for certain

Only what a step knows to be so. Each cell is sure to have a value, sure to be NULL, or unsure.

- A count of groups runs from those that are sure to count up to all that may. `COUNT(*) FILTER (WHERE claims = 0)` is sure of no lane until the end.
- A NULL holds a query up, unless it is sure to stay, as before the first month.
- A key that is taken from another row has no bounds, but may be the wrong one: the dearest lane, or the optional side of an outer join. A notice names its column,
  and the answer is not usable until it is sure in the largest rows. If estimates chose it, that is when the answer is exact.

### A key's rows, and then the keys

A slice can hold a shard key whole. So where the inner aggregation is by the shard key, a worker finishes it, and each key
becomes one row of an ordinary block (`plan/online/by_key`). There may be any number of keys. An aligned join finds all of a key's partners together,
so its right side can be aggregated in the same way (`plan/online/summary`). A key's extremes and its first or last row are found in the same step (`plan/online/firsts`), and an `EXISTS` that is a value is a left join to the keys.
All of these are plain queries to the coordinator, with no outer query.

### A subquery's value

A sum over the rows above an estimated average would be another sum in every round. So a subquery that decides which rows count is
answered first, exactly, and its value is written into the block (`plan/nested/inline`). So is an average that rows are compared with, by a join or by a window.
The first estimate waits for that, which takes a plain scan of the subquery's columns.

### Faults

A block that is held up holds up every update. A resumed query reads its blocks again with the same seeds, and is silent until
it is as far as it was. A nested query cannot be focused, since a sum over groups needs them all read equally far.

The choices are in [the journal](nested-queries.md).
