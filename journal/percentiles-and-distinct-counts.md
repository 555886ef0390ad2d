# What exact percentiles and distinct counts cost

## The problem

On 10 million events, three quartiles of `revenue / billed_miles` took about 20 times DuckDB's CPU, and over 2 GB on one node.
The plans, and the CPU of each role between updates, showed these causes:

- Each percentile had a hash table of its own, with 33 bytes for each distinct value, which was encoded, merged and sorted.
- The planner took a percentile's state for one row a group, so all the values went to one receiver.
- In the rounds before that, nearly every row of a small group made a histogram bucket of 150 bytes.
- A distinct count of texts allocated each text, on both sides of the shuffle.
- `COUNT(DISTINCT customer_id)` by lane was read as a block of all its pairs. Its one estimate was within 200%, and after that
  it had too many groups to estimate.

## What each change gains

Core-seconds of the whole cluster to the exact answer, with four workers of two threads on four cores. Old and new ran alternately,
and every answer equalled DuckDB's to seven digits. A coverage test shared the cores during most runs, but not during DuckDB's.

| Change | Measured on | Before | After |
|---|---|---|---|
| Percentiles of one value share a list, are selected from it, and have more receivers | Quartiles by 11 offices, second pass | 18.8, 16.9, 13.8 | 0.72, 0.99, 0.98 |
| The same | Quartiles by 20,000 lanes, second pass | 36.2, 33.0, 27.8 | 1.60, 1.62, 1.41 |
| A small group's histogram lists its rows | Quartiles by lane, the rounds | 6.1, 6.9, 6.6 | 1.30, 1.36, 1.48 |
| A distinct count appends to a buffer, and removes repeats in bulk | Revenue and shipments by customer | 10.1, 9.0, 11.5 | 3.39, 3.29, 2.56 |
| A count with too many pairs has no estimates | Customers by lane | 2.95, 2.44, 2.38 | 1.64, 1.79, 1.47 |
| It collects each group's values instead of grouping by pairs | Customers by lane | 1.64, 1.79, 1.47 | 1.01, 0.88, 0.83 |

The three parts of the first change were not timed apart. Shipments by customer reads the latest 23 million of 100 million events,
of which 8.5 million pass its filter.

| Whole query | Before | After | DuckDB |
|---|---|---|---|
| Quartiles by office | 13.9 to 18.9 | 0.80 to 1.16 | 0.82 to 0.84 |
| Quartiles by lane | 34.4 to 42.3 | 2.89 to 2.98 | 1.80 to 2.04 |
| Customers by lane | 2.10 to 2.63 | 0.83 to 1.01 | 0.23 to 0.24 |
| Revenue and shipments by customer | 9.0 to 11.5 | 2.56 to 3.39 | 1.45 to 1.81 |

The aim was less than DuckDB's CPU, and that is not met. On fresh nodes, the most that any held for quartiles fell from 2.5 GB to 0.3 GB.

## What it costs elsewhere

- Collecting loses to grouping by pairs where the value is the shard key (1.4 for 1.0 to 1.3), and with 1.5 million tiny groups
  (6.0 to 6.8 for 5.2 to 6.0). It wins for nearly unique texts in 11 groups (1.9 for 2.4 to 2.7). These had two runs each.
- Grouping by pairs is kept with no GROUP BY, and for tables of over 134 million rows, since it spreads one group over the workers.
  That limit is a guess.
- I expected the buffer to beat DataFusion's own set of integers. It hardly does: 0.86 for 0.93 by lane, and 0.34 for 0.32 by office, in one run each.

## A set for each group

Customers by channel is on a dashboard. It has 800,000 pairs, which is under the limit for estimates, and so took 28 core-seconds on
99 million rows, twelve times DuckDB's. Eleven of them were the coordinator's, for intervals that never came near 1%.

So the distinct values of an integer with a range of under 2²⁴ are a measure of the recipe, as a maximum is. A group lists its values
until a bitmap of the range would be no longer, and then becomes that. Its interval runs from what has been seen to the size of the range.
It reads partners' columns as any recipe does, and keeps an online query's priority.

| Core-seconds on 99 million rows, in single runs on a crowded host | Before | After | DuckDB, in turn with the last |
|---|---|---|---|
| Customers by channel, beside a sum | 28.3 | 1.68 | 5.42 (2.28 at a lighter load) |
| Customers by month, for a year | 4.97 | 0.51 | 1.50 |
| Customers by lane | 9.22 | 6.37; 4.70 once each word is asked for ahead and no branch tells the forms apart | 6.68 (4.65 at a lighter load) |

- The interval is cruder than a nested query's, whose upper end comes from the values that were met once. So that stays for under 30,000
  pairs or a million rows, where it is cheap. A projection by the counted column still wins, since it has true estimates.
- The sets meet at the coordinator. A plan whose sets might take over 512 MB is left to the exact-only path, and so is a query that outgrows memory.
- Texts have no such range. Their table has a tag and a place in each slot, and is asked for ahead. Shipments by customer then took
  0.80 and 0.98 of what they had, with the loop's other changes, so that gain is unproved.

## What is left

- Three quartiles by lane take 0.8 of DuckDB's CPU, but one median takes two to three times it. Of a median by lane, a seventh is DataFusion's finding of groups, and
  nearly half is appending to and growing each group's list. Integers of a short range could be counted in the first pass, as sets are.
- A percentile of values that seldom repeat keeps 8 bytes a row, and one group's must fit on a node. To bound that, the second pass
  could keep only the values inside the last interval, and count the rest. Its selection can be cancelled after each million values.
- A distinct count of texts by a few groups takes 2.7 times DuckDB's CPU. With too many pairs it has no estimates, and runs at the exact-only path's low priority.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Percentiles and distinct counts

These come here only if their values would take over 512 MB [in the first pass](../docs/sql.md#what-is-estimated), or under a join that multiplies rows.
Both keep the values of each group, and send them to the worker that finishes it. All the percentiles of one value share one
list, of 8 bytes a row, or 16 for a decimal of over 18 digits. Values that repeat often are counted instead. Groups can spill,
and if one group's values do not fit, they are sorted on disk. Under `DISTINCT` or grouping sets, a percentile's must fit on a node.

`COUNT(DISTINCT)` appends a group's values to a buffer, and removes the repeats whenever that has grown two to four times.
If it is the only distinct aggregate, and has no GROUP BY or reads a table of over 134 million rows, its values may become keys of a
grouping instead, which spreads them over the workers. [The journal](percentiles-and-distinct-counts.md) has the costs.
