# SQL for pricing: ASOF JOIN, first rows and calendars

**Problem.** The functions that pricing uses had each been spelled out in what DataFusion has, and several cost 8 to 15 times DuckDB's CPU.
`ASOF JOIN`, which finds the tariff in force, was refused.

## Timings

`make bench-pricing`: core-ms to the exact answer, the median of three turns, taken alternately with DuckDB on four cores of a busy host. Every answer equalled DuckDB's.
"Before" is a full release build, in a run of its own. "After" had only the storage, scan, estimator and exact-only crates fully optimised, so its planning and its functions of texts are slower than a release's.

| Question | 200,000 events | DuckDB | 20 million, before | After (worst turn) | DuckDB | Ratio |
|---|---|---|---|---|---|---|
| A bid of 2,000 lanes, as a table | 12 | 9 | | 280 (300) | 227 | 1.2 |
| The same as `VALUES` | 73 | 42 | | 470 (540) | 224 | 2.1 |
| `AVG(q.cost / e.miles)` by lane | 18 | 14 | | 390 (630) | 1,223 | 0.3 |
| A scorecard with `MAX` of a time and a text | 22 | 17 | 4,210 | 2,100 (4,150) | 1,019 | 2.1 |
| `ASOF JOIN`, 12 versions a key | 25 | 72 | | 2,390 (2,770) | 7,564 | 0.3 |
| `ASOF LEFT JOIN` | 21 | 71 | | 1,610 (2,560) | 5,374 | 0.3 |
| `ASOF JOIN` to all of a lane's quotes | 26 | 89 | | 7,140 (8,260) | 8,148 | 0.9 |
| `ASOF JOIN` that lists rows, so exact only | 403 | 71 | | 36,100 (38,220) | 6,076 | **5.9** |
| `arg_max` by lane | 65 | 17 | 7,000 | 2,980 (3,100) | 453 | **6.6** |
| `DISTINCT ON` | 66 | 46 | 25,970 | 3,300 (3,320) | 2,885 | 1.1 |
| `EXISTS` in a `CASE` | 73 | 17 | 12,420 | 4,290 (4,930) | 1,949 | 2.2 |
| `generate_series LEFT JOIN events` | 30 | 11 | 5,920 | 310 (310) | 361 | 0.9 |
| `PIVOT` | 22 | 21 | 930 | 690 (710) | 1,154 | 0.6 |
| `width_bucket` (a `CASE` in DuckDB) | 24 | 8 | 940 | 820 (830) | 283 | **2.9** |
| `time_bucket` | 15 | 11 | 430 | 420 (450) | 483 | 0.9 |
| `regexp_extract` | 26 | 38 | 6,150 | 6,940 (6,950) | 3,201 | 2.2 |
| `md5` | 23 | 45 | 15,260 | 5,590 (6,340) | 3,835 | 1.5 |
| An alias used by its neighbour | 10 | 5 | 100 | 90 (90) | 222 | 0.4 |

Nothing was changed for `PIVOT`, the buckets, `regexp_extract` or aliases, so their rows show the noise between the two runs: up to a quarter. DuckDB's `EXISTS` took 1,321 in the first.
A dbt table model, `CREATE OR REPLACE TABLE` of a mean by lane or region, took 40 core-ms over 20,000 rows and 1,250 over 20 million. DuckDB, in memory, took 6 and 376.

## ASOF JOIN

| Option | Outcome |
|---|---|
| An equality join with a range from `LEAD` | Dropped on paper. It lists every version for every row: about 10^11 pairs for the busiest lane's events and quotes. |
| A step of our own in the logical plan | Dropped on paper. Every pass over a plan would have to learn it. |
| **A left join with a marked inequality** | Chosen. Of the optimiser's rules, only making it an inner join is unsound. The marker fails if it is evaluated, so a path that overlooks it gives an error. |
| **With estimates: a binary search in each key's sorted times** | Chosen. It is a lookup in which a row has one partner at most, so the estimator needs nothing new. |
| **Exact only: one sort of both sides, and a window that carries the last right row** | Chosen, since it spreads and spills at any size. It sorts all the left rows even where the right side is small, which is most of its 5.9 times. A broadcast search is not built. |

Two first guesses were wrong, both seen on 20 million events joined to 1.5 million quotes, in one run each:

- One search after another waits for each cache miss. Taking the steps of 64 searches together brought 24.6 core-s to 7.5, though the first was in a less optimised build.
- A partner's outliers were traced to the rows with its key, as in any join. But every busy lane has some dear quote, so nearly every row counted as an outlier: the first interval of the
  largest group was 500 ± 400. Beyond 16 versions a key, the column's whole range bounds each row instead, and it is 510 ± 40. The 16 is a guess.

## The others

Each change touches one row of the table, except the first, which touches two.

| For | Cause | Change |
|---|---|---|
| `arg_max`, `DISTINCT ON` | Boxed scalars for each comparison; a shuffle and a sort of all rows | One aggregate that keeps each group's first row in Arrow's row format (`exact/physical/first_rows`). What is left of `arg_max` is a quarter hashing the groups, and two fifths comparing. |
| A calendar | A small side that a left join preserves had the whole table shuffled | The table is aggregated by the join's key first, as a block (`plan/nested/calendar`), which also gives it estimates. |
| `EXISTS` | The subquery was grouped by its key and by `TRUE` | The constant is taken out. A mark join, tried as `EXISTS` under an `OR`, took 6.2 core-s where one key took 8.5 and two 14.8: too little more for a second way to plan subqueries. |
| `md5` | Half of the time went to formatting 16 bytes | `hex`. |
