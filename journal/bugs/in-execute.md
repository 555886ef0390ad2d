# Bugs in execution

From reading the slices, focus, joins, arithmetic, rounds and the merge tree for ways to a wrong answer, and
then trying each suspicion on a cluster beside DuckDB. The cases are in `crates/ballpark/tests/cluster/sql/`,
most in `floats.sql`.

| Symptom | Cause | Mended by |
|---|---|---|
| `SUM((a.e - b.s) * (a.e - b.s))` over a many-to-many join was 6,389,760, marked exact. It is 4,526,779. `AVG(a.e - b.s)` was off by up to 2 parts in 10^5. | The doubles were near 1.7e9 and their differences about 1. To fold before the join, they were expanded to `Σe² − 2ΣeΣs + Σs²`. | A sum or difference of floats is never expanded. Such a join now lists its pairs; decimals still fold. |
| A group's MIN was 1,800, not 8, and changed from plan to plan. MAX of `-Infinity` was -1.8e308. Both paths. | DataFusion's grouped MIN and MAX forget what they have seen at each NaN, and start from the largest finite value. | Our own, for floats (`dialect/floats.rs`). |
| `WHERE a / b > 1` lost the rows with `0 / 0`. ORDER BY, HAVING and RANK put them first, not last. `-0.0 IN (0, …)` was false. Both paths. | Arrow orders floats by their bits, and x86 sets the sign bit of the NaN that it makes. | Floats get one zero and one NaN wherever they are compared. |
| `SUM(a.x * b.y)` was NaN where every infinite `y` met only NULLs. | A fold's sum of no values is zero, and zero times infinity is NaN. | A product is folded in part only if the stored ranges show that its floats are finite. |
| `SUM(n.v)` over a left join to an empty table failed with "cannot sum values of type Utf8View". | A worker reused the index of another query's empty side. With no segments, their keys were equal. | The key includes the side's types. |
| Any `DISTINCT ON` was an internal error. | DataFusion's rule for it unwraps a function registry that our planner does not give it. | It is refused, with advice. |
| `x>-1` was refused. | The tokenizer reads `>-` as one operator. | It is parted again, as are `>=-` and `<>-`. |

For values near 10^12 with a deviation of 2, a second-pass `STDDEV` differed from DuckDB's in the fifth digit. In
exact fractions, on 300,000 rows, **both were wrong**: ours by 1.2e-6, and DuckDB's by 5.5e-6, or by 1.4e-6 with the
rows reversed. A running mean near 10^12 moves in steps of 10^-4. Ours is now kept as a distance from the first value
(`dialect/variance.rs`), and is off by 2e-16. So on such data it differs from DuckDB by DuckDB's own error.
Variances over a window or of DISTINCT values, `CORR` and `COVAR` are still DataFusion's.

## Suspected, and found sound

- **Cutting.** Four loads, two of them small; keys hot on one side and on both; NULL keys; extreme values in
  hot keys and in partners. Inner, outer, semi, anti and nested joins and `COUNT(DISTINCT)`, with and without
  `max_step`: all equal DuckDB, and no fraction fell.
- **Shard keys of different types**: integer, decimals of two scales, float and double with `-0.0`, date and timestamp.
- **Focus.** `tests/cluster/focus.rs` now shows that each row is read once, with NULL and negative group values,
  outer joins, several loads, and a resume in mid-focus after a coordinator and a worker are killed. A partner's
  fraction understated what had been read, until [it was counted](../counting-partners.md). A query whose largest groups include NULL is not focused.
- **Hedging, the merge tree and lost parcels** were only read. A reply withdraws every attempt that shares a
  partition with it, and a merging node names what it leaves out, so no way was found to count one twice.

## The fuzzer's contained panics

The 86 of `transport.md` were not kept, so these are the first 100 of a later run, from the worker's log. In 92,
a task's layout named an input that its recipe did not have; that is now an error. In 7 another damaged number
(a column, an input, a pair, a count of partitions) was used as an index or a divisor, and in one a scalar had no
columns. A coordinator writes none of these, only a holder of the cluster's certificate can send them, and each
fails its own request alone, so recipes are not validated further.
