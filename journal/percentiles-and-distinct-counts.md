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

## What is left

- Customers by lane: a fifth is the kernel's, a sixth is finding each row's group, and a tenth is growing 20,000 buffers in each of
  16 streams. Removing repeats is a tenth. Shuffling the rows before any grouping would spare most of the buffers.
- Shipments by customer: a quarter is decoding and validating texts in the scan, a fifth is removing repeats, and a tenth is copying.
- A percentile of values that seldom repeat keeps 8 bytes a row, and one group's must fit on a node. To bound that, the second pass
  could keep only the values inside the last interval, and count the rest.
