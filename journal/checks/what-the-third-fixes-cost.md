# What the third fixes cost

Before: `1dde8246`. After: `0cca68d7`. Each ran three times, in turns, with three workers and the layout `fixed`, on one quiet machine of 32 cores, in memory.
Loads went through the command, and queries over HTTP. The figures are milliseconds: the median of the three runs, and their range.

| Step | Rows | Before | After | Ratio |
|---|---|---|---|---|
| Loading CSV | 1,000,000 | 525.6 (428.1 to 547.9) | 465.2 (450.0 to 513.9) | 0.89 |
| Loading CSV | 5 | 41.5 (41.2 to 44.5) | 39.9 (36.7 to 40.2) | 0.96 |
| Grouping by a text | 1,000,000 | 13.5 (12.3 to 15.6) | 14.8 (14.2 to 16.6) | 1.09 |
| Grouping by a text | 5 | 4.8 (4.6 to 5.1) | 4.2 (3.8 to 5.6) | 0.88 |
| `INSERT` of one row |  | 12.6 (11.4 to 12.9) | 12.9 (11.6 to 13.7) | 1.02 |
| `INSERT .. SELECT` into a `DOUBLE` | 1,000,000 | 84.0 (81.3 to 89.5) | 88.3 (83.4 to 142.0) | 1.05 |
| `INSERT .. SELECT` into a `DOUBLE` | 5 | 14.7 (12.9 to 15.0) | 13.5 (12.6 to 14.9) | 0.92 |
| Loading CSV of whole numbers | 1,000,000 | 316.7 (297.4 to 426.8) | 290.5 (287.4 to 431.4) | 0.92 |
| Loading CSV of whole numbers | 5 | 42.0 (34.4 to 43.2) | 40.0 (35.2 to 43.0) | 0.95 |
| A join of three tables | 1,000,000 | 75.2 (73.0 to 86.0) | 85.1 (75.1 to 104.2) | 1.13 |
| A join of three tables | 5 | 9.9 (9.9 to 10.3) | 9.0 (9.0 to 11.6) | 0.90 |
| Loading JSON with spaced lists | 1,000,000 | 418.9 (398.4 to 459.3) | 582.1 (558.0 to 629.8) | 1.39 |
| Loading JSON with spaced lists | 5 | 41.2 (37.5 to 43.6) | 43.2 (34.3 to 45.8) | 1.05 |
| Filtering texts | 1,000,000 | 42.4 (31.9 to 42.5) | 44.0 (31.9 to 50.3) | 1.04 |
| Filtering texts | 5 | 4.4 (4.2 to 4.7) | 4.4 (3.5 to 5.5) | 0.99 |
| Loading 500 files of 20 rows |  | 323.8 (317.0 to 361.4) | 351.3 (291.4 to 413.9) | 1.09 |
| A median | 1,000,000 | 22.4 (22.1 to 22.7) | 24.0 (21.6 to 25.0) | 1.07 |
| A median | 5 | 6.1 (6.1 to 6.5) | 4.8 (4.4 to 6.5) | 0.79 |
| 500 lookups of one row | 1,000,000 | 1881.7 (1618.3 to 2031.2) | 2454.8 (1911.7 to 2623.3) | 1.30 |
| 500 lookups of one row | 5 | 1990.4 (1752.2 to 2256.1) | 1909.4 (1610.4 to 2041.5) | 0.96 |
| A window over whole partitions | 1,000,000 | 33.4 (31.7 to 34.8) | 36.9 (31.3 to 38.5) | 1.11 |
| A window over whole partitions | 5 | 6.8 (6.8 to 6.9) | 5.8 (4.9 to 7.2) | 0.86 |
| A median beside a `MAX` | 1,000,000 | 26.9 (26.5 to 27.1) | 27.7 (27.1 to 30.8) | 1.03 |
| A median beside a `MAX` | 5 | 6.0 (5.9 to 6.3) | 5.1 (3.8 to 6.8) | 0.84 |

Only for large JSON do the ranges lie apart. The lookups in a large table come near it, and should be measured again.

**Not measured:** the acceptance mix, the widths of intervals, and anything against `a220714`, whose comparison ran out of time while it was building.
[The last check](what-the-second-fixes-cost.md) has the cost of the earlier fixes against that.
