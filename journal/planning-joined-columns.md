# Planning a many-to-one join as columns

## The problem

Exploring analysts read hundreds of different sets of columns, but only five joins. A projection serves one set of columns, so none was ever ready
for them, and every question paid for its joins as steps: a probe for each row and join, a search for the rows with heavy partners, and a pilot's
round trip before the first round. A partner's column could not be the focus, and its filter ran after the join.

## The design

The planner *widens* a table by its partners' columns, and everything after that sees one table. Projections had shown that this needs no expression
to be rewritten: a column is one name in the query, and the name comes to mean another input's column. What is new is that the facts of a joined column
come from the partner's own table at the query's snapshot. So nothing is stored that could fall behind.

| Choice | Taken | The other way, and why not |
|---|---|---|
| When to widen | After each table has its predicates and their ranges have crossed the joins | Before, as a projection is substituted. The join's equality is gone by then, so a range on the partner's key would no longer prune the driver. |
| Who is the root | By the joins' keys and whole tables' sizes | By the rows left after filters, as the driver of a chain is. A month of events is smaller than all the quotes, so one join would be laid out in two ways. |
| Is the key unique? | Guess from the statistics, and let the workers' index say | Prove it first: a pass over the partner before the first answer, and again after each load. |
| A key that repeats | Remembered for as long as the table's edition includes the one that had it | Forgotten at any change. Under a trickle of loads every worker would build the index in vain once a second. |
| The pilot | Only where the root's key is clustered, and the partner small enough to be read whole | Never: a filter on a calendar would no longer rule out segments. |
| Aligned joins | Kept | Not measured. They need no copy of the partner on every worker. |
| An inner join's flag | Tested last of the filters that cannot fail, and not at all where a range or a child's flag implies it | First. Nearly every row has its partner, so that drops next to nothing. |

## What it gained

20 million exploring events, two workers of two threads on four cores of a crowded machine, `--layout fixed`. CPU is that of all the nodes' processes.

The first 120 questions, each to a usable answer, in core-seconds. The new build had its planner and cluster at a lower level of optimisation than the old, and
includes the workers' join indexes, so this is the gain of both together. The old build was run once, and the new twice.

| | Workers, mean of 119 | Coordinator | Rows read | Top 20 customers by margin, workers |
|---|---|---|---|---|
| Joins as steps | 0.158 | 0.024 | 7.3 million | 3.37 |
| Joined columns | 0.095, 0.092 | 0.018, 0.018 | 5.2 million | 0.43, 0.39 |

The last column gains most, because a customer's name can now be the focus. Planning and printing a plan took 5.6 ms in that build.

## Questions with no estimates

Of 1,000 questions, 50 have a distinct count, a percentile or a maximum, and those took about a third of all the CPU, going by the two means. The dearest ended on the exact-only path, which
still joined by DataFusion's hash joins.

**The first try** kept such a query as blocks with an outer query wherever a block had joined columns, as is done for projections. That made
`COUNT(DISTINCT shipment_ref)` by customer dearer, 4.5 core-s against 3.3, since millions of pairs went to the coordinator until it gave up and began again. It was taken out.

**The planner had also misjudged those pairs.** It took a text's values from the one segment with the most, and so began with estimates that could never fit. That cost 0.7 to
5.8 core-s for each such question before its exact run began. It now goes by the table's sketch.

**Then the exact-only path's scans were widened too**, after every rewrite that rests on a table's statistics. One unoptimised build, each way twice in turn, in core-seconds:

| Question | Hash joins | One wide scan |
|---|---|---|
| Shipments and margin by month, two joins | 6.2, 5.6 | 4.1, 3.6 |
| The same by lane | 5.7, 5.5 | 3.8, 3.7 |
| The same by kind, with a second mean | 7.3, 7.7 | 5.1, 6.5 |
| Shipments by customer, one join | 4.0, 4.1 | 3.8, 3.4 |
| A median and a mean by lane. The wide figure includes its estimates. | 7.0, 7.1 | 6.1, 4.6 |

Counting the shipments with no join at all took 2.2 to 3.0, so most of what is left is the distinct count itself.

## Wrong guesses

- An absorbed partner stays among the inputs with no columns. A rule that asked every input for its shard key then failed, in any plan that had a step as well.
- A design was remembered by the numbers of its sized columns. A joined column has another number in each query, so two queries could have shared one. It goes by the columns' versions.

## Left undone

- A left join with a filter on its partner, a semi-join and an anti-join stay steps, though each could be a flag.
- The segments that a range leaves of a partner bound its keys, which could prune the root with no pilot.
- A side of a larger exact-only join is not widened, only an aggregation's whole input.

## A partner that is searched

TPC-H's q9 became nearly three times dearer. It filters parts by `LIKE`, and their names are too many for a task to keep verdicts on, so the pattern was tried for every line item.
Such a partner now stays a step. At scale 2, warm, q9 took 2.2 to 2.5 core-s before, and 0.8 to 1.0 after, on a build at `opt-level` 1. With no joined columns at all it takes 0.4 to 0.5.
Verdicts that a worker's tasks share would serve other filters too, and were not built.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Joined columns

```
> EXPLAIN SELECT t.equipment, AVG(e.revenue - q.cost) FROM shipment_events e JOIN carrier_quotes q USING (quote_id) JOIN tariffs t ...
sample shipment_events e: 96 of 160 segments, 11963041 rows
  join on e.quote_id = q.quote_id (joined columns: carrier_quotes q is kept on each worker, and read through a join index)
  join on q.tariff_id = t.tariff_id (joined columns: tariffs t is kept on each worker, and read through a join index)
  keep a range of e.event_time
  keep q.kind = Utf8View("spot")
```

Such a join is not a step. The planner *widens* the table by the columns that the query needs of its partners, and filters, groups, focus and
outliers treat those as stored ones. Nothing has to be declared or built beforehand, and it holds under `--layout fixed` too. The bounds of a joined
column are those of its table at the query's snapshot, so a value that is raised, or a partner that comes late, is in the next query's intervals.

| A join is read so if | |
|---|---|
| It equates stored columns | One or several, of any type but floats. Chains are followed, from any table of the query. |
| It is an inner, left, semi or anti join | `IN`, `EXISTS` and `NOT EXISTS` are of one table. Their other conditions, and those in a left join's `ON`, cannot fail. A left join that has such conditions is read only by groups and aggregates. |
| The partner's key seems unique | A `PRIMARY KEY` proves it. Otherwise the statistics must allow it, and the workers find out for certain. |
| The partner fits every worker | Up to 64 million rows, and 1 GiB of the needed columns. The whole table has up to 1 GiB, or up to 8 if each worker has as much of the cluster's largest. It has no more than 16 times the rows of the table that it widens, which may so be the smaller. A partner that is too large is [stored in side files](../docs/layouts.md#side-files), where it can be. |
| It is not searched by a pattern | A partner that `LIKE` filters by a text of over 262,144 values is a step, if it has a sixteenth of the rows or fewer. Each text is then tested once, and not for every row that joins it. |
| It is not aligned | An aligned join needs no copy of the partner, so it is kept. Its sides can still be widened by their own partners. |

If the key repeats after all, the workers say so before any estimate, and the query is planned again with that join in another shape. Its coordinator remembers
that until rows of the partner are corrected, or for 32 loads. A worker that has no room for a query's joined columns, in a sixth of its memory, has the query planned again with none of its joins as columns.
`"without": ["joined_columns"]` asks for that.
