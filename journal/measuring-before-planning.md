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

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Shapes

| EXPLAIN says | What it is | Chosen when the right side |
|---|---|---|
| aligned ripple | A co-located hash join. Both sides are read at the same keys, and no row moves. | is sharded by the join key, as the driver is |
| hash lookup | A replicated table. Each worker fetches it once, and keeps its index for all queries. | has up to 8 million rows and 256 MB |
| broadcast | A broadcast hash join. The side is filtered where it lies, and what is left goes to every worker, whose scan then drops the rows that cannot match. | has up to 300,000 rows left, and [the readers are few enough](#how-a-shape-is-chosen) |
| partitioned lookup | A hash join whose index is spread over the workers by key. The sample's keys go to their owners, and their partners come back. | stays large, with about one row for a key |
| shuffled ripple | A repartitioned hash join of two samples. Only an inner join can do with a sample of its right side, so any other reads it whole. | stays large, with many rows for a key, or is too large to index |

A query can have any number of each, but only one shuffle. Every sampled row meets all of its partners in the first four, so
they have [the same intervals](../docs/estimator.md). Where the key of a hash lookup, a broadcast or a partitioned lookup is one integer that counts upward and
never repeats, its index is a *perfect hash table*: an array of bit-packed rows, in which a probe waits for memory once.

### How a shape is chosen

Statistics tell how many rows lie in a range, and how many values a column has. They cannot tell how many parts are
`LIKE '%green%'`. So a query with joins first runs a *pilot*: the workers try the filters of every table but the largest, on all of a
table of up to 256,000 rows and on 64,000 rows of a larger one. The query is then planned again.

- **The join that leaves the fewest rows goes first**, and a side's shape follows what is left of it.
- **A broadcast is priced as its bytes times its readers.** On more than 8 workers, it gives way to a shuffle or a partitioned lookup if it would move more than those do
  for all of both sides, plus 64 MB, and 1 MB for each reader. A row counts as 36 bytes if it is broadcast, and as 8 if it is packed for an owner. A join that comes before an aligned one is not priced so.
- **A large side is joined to its own selective dimensions before it moves.**
- **A filter on a table that was read whole becomes a range of its join key.** That range crosses joins, so `d_year = 2001` on a
  calendar rules out the segments of its facts that lie in other years. It is one range: `d_moy = 11` rules out next to nothing.

A driver's joined columns have no order or shape to be chosen, so they take no pilot, unless such a range could rule out segments.
EXPLAIN runs the pilot too, and shows what was `measured`. The largest table's own filters are still guessed.

### What is paid once

The first query after a load pays to find the rows whose partners are heavy. Later ones remember them.

A partitioned lookup with no literal in it is kept for other queries, for each set of columns that is asked for. **A load into its table
makes the next query build it again, whole**, and so does the loss of an owner, for that owner's ranges. An owner that is slow but answers is not hedged, and holds up every
task that asks it. Where loads are frequent, [a projection](../docs/layouts.md#projections) is the remedy.
