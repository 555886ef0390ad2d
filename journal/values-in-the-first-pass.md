# Keeping each group's values in the first pass

## The problem

The slowest exploring questions all ended on the exact-only path: a distinct count of a nearly unique text, a median beside other measures,
and the deviation of a quotient. That path has Arrow's kernels and DataFusion's grouping, and a percentile or a variance of floats came to it only
after rounds had read nearly everything. They took 1.4 to 3.8 times DuckDB's CPU, and ten times what the same query takes without that measure.

A value has to be decoded, put with its group, sent and compared once. At a few bytes and no cache miss each, that is 10 to 15 ns a row.

## The choice

All three are measures of the recipe, so they have its scan, its joined columns, its hedging and its priority.

- **A variance** keeps each group's count, origin, mean and squared deviations, as the exact-only path does. The sums of squares still give the estimates.
- **Values** are appended to one buffer, sorted by group in bulk, and written as narrow sections. The last entry found half of a median's time in
  growing each group's own list. A merge only keeps the reply, and values are compared at the end, a group at a time.
- **A text** of up to twelve bytes that ends in digits becomes one word, with no table that nodes would have to agree on. Other texts travel whole.

Not built: a fingerprint of each text is not exact. A dictionary of stems for each task would number longer references too, but then one value could have two forms.
Owners for ranges of values would lift the limit below, at the price of a shuffle.

## What each change gains

Core-seconds of four workers and a coordinator to the exact answer, on 20 million events, on a crowded host. The first column is the median of three
runs and the second is one run, minutes later, so believe no gap under a third. Each answer equalled DuckDB's to ten digits. A query has only one of the three changes.

| Query | Before | After | DuckDB, beside each |
|---|---|---|---|
| Distinct references by 11 offices | 4.8 | 0.66 | 2.6, 2.1 |
| The same by lane, beside a mean over two joins | 11.5 | 2.7 | 6.6, 6.4 |
| The same by 150 customers, which was a nested query | 1.7 | 0.27 | 0.45, 0.50 |
| A median of minutes by office | 0.84 | 0.39 | 0.56, 0.61 |
| The same by lane, beside that mean | 13.0 | 2.0 | 4.3, 5.3 |
| Three quartiles of a quotient by lane | 6.3 | 2.5 | 8.0, 7.9 |
| The deviation of a quotient by lane, beside that mean | 6.9 | 1.5 | 3.5, 4.3 |

Three later changes, as medians of three runs. The old build had one turn and the new one three.

| Change | Measured on | Before | After |
|---|---|---|---|
| Ids are sorted by group too, once their bitmaps would take over 8 MB | Customers by lane, for which DuckDB takes 0.7 | 1.02 | 0.88, 0.86, 0.78 |
| A filter is feared to keep 2% of the rows, so a busy value gets sets and no nested query | The worst such question of 22 | 0.61 | 0.15, 0.19, 0.19 |
| Percentiles of up to a million groups stay in the recipe | A median by class and customer | 0.37 | 0.26, 0.24, 0.24 |

A reference still takes over 30 ns a row on that host. A third of it is making Arrow's view of the text and then its word, which storing such a column as numbers would spare.

## What it costs elsewhere

- The values meet at the coordinator, on one thread. A plan that expects over 512 MB of them keeps the old way, and a query that outgrows
  its memory starts again on the exact-only path.
- A percentile's rounds carry its values even if the analyst stops at an estimate.
- Between 30,000 and 1.2 million pairs, a distinct count of texts had an upper bound from the values that were met once. It has the table's rows instead,
  and so has one of fewer pairs under a narrow filter of a large table.
- Joins that multiply rows keep the second pass, since these measures would undo their folds.
