# The final figures

Against the better of DuckDB and ClickHouse on a table that is already joined, the headline is usable for 11 to 18 times less CPU, and exact for 2.4 to 2.9 times less.
The exploring analysts meet their p99 of a second, with faults and corrections. **Every target for the cost of a usable answer is missed**, and a usable headline is no cheaper than in the last release.
No answer was wrong.

## The setting

Three benchmarks, each on a fresh virtual machine of 32 AMD EPYC cores and 128 GiB, whose host had other tenants. All builds are those of `make build`.
The two builds of a benchmark ran in turn, three times each. Several figures in a cell are those runs, in order, and none is left out. Costs are core-seconds of all nodes.
The clusters' files were in memory, except in the corrections' benchmark. Whoever measured wrote none of the engine.

| Benchmark | Build | Against |
|---|---|---|
| What must not be dearer | `fa0ce80f` | The last release, `c173364` |
| The first version, and other engines | `3968c129` | `10e664c` |
| The targets | `d4bbb64d` | `c173364` |

**The sampler, the joins and the write path all changed between the second and the third.** TPC-H, the exact-only queries, coverage and slack were not measured again here.
`cost`, `mix`, `explore`, `analysts`, `coverage` and `slack` are the acceptance checks, which judge exact answers by DuckDB. They are not in this repository.

## The targets

This host was slower than the second benchmark's, and uneven: DuckDB's headline took 46 to 65 core-s on its 32 cores.

### The headline

`cost --rows 4e8 --layout auto --shard shipment_events=event_id --usable 300 --exact 40`, with six workers on 32 cores and nothing beside them. It failed in every run of both builds.
The other engines ran on 16 cores, straight after each run of `d4bbb64d`.

| | Target | `c173364` | `d4bbb64d` |
|---|---|---|---|
| To usable, core-s | 0.15 | 0.47, 0.60, 0.51 | 0.54, 0.67, 0.58 |
| Read by then | | 4.0, 4.1, 4.1% | 1.6, 1.5, 1.6% |
| To exact, core-s | 1.1 | 4.06, 5.09, 4.85 | 3.26, 3.09, 3.41 |
| DuckDB on the tables, core-s | | 46.1, 65.1, 62.8 | 52.3, 62.9, 64.8 |
| Times less than that, to usable | 300 | 102, 111, 123 | 109, 92, 111 |
| To exact | 40 | 11.7, 12.6, 13.0 | 19.0, 20.4, 19.0 |
| DuckDB, already joined, core-s | | | 9.52, 7.46, 8.23 |
| ClickHouse, already joined, core-s | | | 10.46, 8.39, 8.40 |
| Times less than the better, to usable | | | 18, 11, 14 |
| To exact | | | 2.9, 2.4, 2.4 |
| Laying out, with the first askings, core-s | | 1,231, 1,799, 1,751 | 69, 102, 90 |
| Loading, s | | 68, 79, 76 | 64, 80, 77 |

The exact answer's regression is mended. **The usable one is 12 to 15% dearer in each pair**, though it reads two fifths of the rows.
The check's ratios are medians of five pairs, and so differ from the quotients of the medians.

### Analysts who explore

`explore --rows 1e8 --workers 4 --warm 120 --seconds 400 --faults --p99 1`, once without corrections and once with `--changes 2`. The two ran side by side on 16 cores each, and the feed below ran beside both.
The virtual cores waited 420 s for their host in those 820 s. `--audit` was 120, not 200, so that they ended in time. Each check failed on its cost alone.

| | Target | No corrections | Two a second |
|---|---|---|---|
| Queries | | 3,119 | 2,979 |
| p99 of ordinary questions, s | 1 | 0.66 | 0.77 |
| p50, p95 and p99 of all, s | A p99 of 5 | 0.11, 0.39, 0.90 | 0.14, 0.46, 0.83 |
| The worst minute's p99, warming included, s | | 1.49 | 1.56 |
| Usable only when exact | | 37% | 37% |
| A query's cost, core-s | | 0.43 | 0.58 |
| Times less than DuckDB on the tables | 15, and 12 | **11.2** | **8.5** |
| p50, p95 and p99 of 1,040 corrections, s | A median of 0.2 | | 0.05, 0.25, 0.52 |
| Exact answers judged, all right | | 53 | 55 |
| Coverage of large groups | 95% | 96.4% in 93 answers | 96.2% in 56 |
| Loading, beside two other loads, core-s | | 682 | 698 |

### One table that is already joined

`mix --rows 1e8 --workers 4 --usable 10 --exact 2`, once, on 16 cores, with the next check on the other 16. It took **6.0** times less CPU than DuckDB to usable, and 2.96 to exact.
Only question 23 was dearer than DuckDB's, by two ticks of the clock. Core-seconds:

| Question | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| DuckDB | 1.41 | 2.32 | 3.05 | 0.73 | 0.74 | 4.87 | 1.26 | 1.21 | 2.93 | 0.37 | 0.22 | 3.65 | 2.49 |
| Usable | 0.05 | 0.36 | 0.56 | 0.04 | 0.33 | 0.21 | 0.22 | 0.06 | 0.61 | 0.14 | 0.15 | 0.63 | 0.32 |
| Exact | 0.37 | 0.71 | 1.09 | 0.35 | 0.37 | 1.27 | 0.26 | 0.36 | 1.42 | 0.13 | 0.16 | 0.61 | 1.01 |

| Question | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 | 23 | 24 | 25 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| DuckDB | 0.20 | 0.25 | 3.21 | 0.52 | 0.45 | 2.73 | 3.65 | 0.58 | 0.32 | 0.04 | 0.11 | 0.22 |
| Usable | 0.04 | 0.14 | 0.43 | 0.14 | 0.18 | 0.50 | 0.56 | 0.25 | 0.06 | 0.02 | 0.09 | 0.12 |
| Exact | 0.13 | 0.13 | 0.97 | 0.37 | 0.19 | 0.95 | 1.08 | 0.35 | 0.15 | 0.06 | 0.10 | 0.12 |

### The mix

`mix --rows 4e8 --layout auto --shard shipment_events=event_id --usable 150 --exact 20`, once, with six workers on 16 cores. It took **62** times less CPU than DuckDB on the tables to usable, and **13.2** to exact.

| Core-s | DuckDB | Usable | Exact |
|---|---|---|---|
| `margin_per_lane` | 55.83 | 0.74 | 3.50 |
| `revenue_by_month` | 1.80 | 0.13 | 0.60 |
| `margin_share_by_region` | 60.04 | 0.19 | 2.65 |
| `one_lane_spot_or_contract` | 2.20 | 0.26 | 0.90 |
| `top_carriers` | 1.09 | 0.20 | 0.44 |
| `price_against_market` | 6.83 | 1.94 | 7.94 |
| `one_carriers_market` | 3.46 | 0.66 | 0.65 |

### Corrections

`tests/bench_corrections.py`, with four workers and their files on a disk. Each column is one run. Three copies of a billion events do not fit that disk, so growth was measured with one, in the second benchmark.

| Median ms, and KiB written | 100 million, alone | The same, beside two large loads | `3968c129`, one copy, alone | The same at a billion |
|---|---|---|---|---|
| `UPDATE` of one row | 26, 70 | **88**, 76 | 14, 43 | 18, 48 |
| `DELETE` of one | 21, 53 | **89**, 57 | 9, 34 | 12, 34 |
| `INSERT` of one | 28, 58 | **103**, 168 | 15, 40 | 17, 40 |
| `UPDATE` of 1,000 | 64, 657 | 158, 753 | 48, 368 | 57, 399 |
| `DELETE` of 1,000 | 46, 351 | 132, 378 | 35, 226 | 46, 274 |

The second of those went on with `--feed 600`. A batch took 0.17 s at the median and 0.68 s at most, on 0.87 cores. The disk peaked at 1.15 times its start, and grew 0.4% in the last third.
The two queries went from 1.27 to 2.17 core-s, which is **1.71 times where 1.5 is allowed**, and from 0.31 to 0.42. The neighbours' load differed between those two moments, so the miss may be partly theirs. It was not run again.

### Not run

There was no time left for `analysts --rows 4e8 --analysts 2000`, nor for the mix in its other three layouts.

## Beside DuckDB and ClickHouse

DuckDB 2.0.1, and ClickHouse through chdb 4.6.0, gave exact answers on 16 cores with nothing beside them. Each had the data in its own storage, with the large tables in the order of time.
ClickHouse's were merged whole, with `LowCardinality` for texts of few values and `Nullable` only where a column has a NULL. Neither was tuned further.
Making the joined table is not charged, just as Ballpark's laying out is not. A query's cost is the median of three askings with fresh literals, or five for the headline, after one in which the engines' answers were compared. They all agreed.

| Core-s for a query | The headline, 400 million events | Twelve exploring questions, 100 million, by their weights | The 25 questions of one table, 99 million |
|---|---|---|---|
| DuckDB on the tables | 37.3, 39.7, 37.8 | 4.13, 4.08, 3.79 | |
| ClickHouse on the tables | 38.0, 39.8, 39.4 | 4.72, 4.65, 4.54 | |
| DuckDB, already joined | 6.39, 6.45, 6.05 | 1.16, 1.15, 1.05 | 0.92, 1.08, 0.87 |
| ClickHouse, already joined | 6.31, 6.48, 6.13 | 1.45, 1.41, 1.31 | 1.15, 1.37, 1.09 |
| The best of them for each query | 6.31, 6.45, 6.05 | 1.01, 1.01, 0.94 | 0.86, 1.03, 0.82 |
| `3968c129` on the tables, to usable | 0.50 | 0.32 | |
| The same, to exact | 5.98 | 0.77 | |

Ballpark's two columns ran once, side by side, each with four workers on 16 cores and `--layout auto`. One of the twelve questions reads only quotes and tariffs, and had a joined table of its own.

**Five sixths of DuckDB's CPU for the headline is the join.** A ratio against DuckDB on the tables is therefore six times that against what a user could have by joining once.

## Against the first version

`cost --rows 1e8`, by the join key, with six workers and two copies on 32 cores and nothing beside them.

| | `10e664c` | `3968c129` | The same with `--layout auto` |
|---|---|---|---|
| The headline to usable, core-s | 1.75, 1.79, 1.87 | 0.60, 0.63, 0.61 | 0.48, 0.35, 0.36 |
| Read by then | 100% | 15 to 16% | 6% |
| To exact, core-s | 1.60, 2.38, 1.85 | 1.06, 1.18, 1.07 | 1.27, 1.19, 1.15 |
| Loading, core-s | 151, 112, 118 | 138, 139, 129 | |
| Loading, seconds | 24, 23, 23 | 16, 16, 15 | 16, 16, 15 |

By the medians, loading takes 16% more of the nodes' CPU, which is within the first version's range, and a third less time. The client's CPU was not counted.

## What must not be dearer

TPC-H at scale 10 ran on 16 cores, and the loads and then the exact-only queries on the other 16. Each had four workers, one copy and a fixed layout.
A query's cost is the median of three askings, after one that warms up. Every answer equalled DuckDB's. The host was busy during the second run of each build and the third of `c173364`.

| Core-s | `c173364` | `fa0ce80f` |
|---|---|---|
| Loading 100 million narrow events | 150, 133, 133 | 129, 129, 130 |
| Loading 20 million wide events | 121, 94, 98 | 92, 93, 81 |
| TPC-H, all 22 | 48.2, 47.5, 45.8 | 38.6, 42.8, 35.9 |
| DuckDB 1.5.5 in those runs | 46.8, 47.6, 48.5 | 44.1, 49.9, 39.9 |
| **Query 9** | 3.21, 3.30, 3.88 | **9.90, 7.18, 9.31** |
| The 100 dearest of 100 million events | 1.07, 1.17, 1.25 | 0.89, 1.13, 1.18 |
| The 100 worst rows of a join | 6.21, 5.94, 6.61 | 4.62, 5.21, 5.10 |
| `DISTINCT` pairs | 5.49, 5.23, 5.71 | 4.66, 4.75, 5.00 |
| The first two of each lane, by a window | 5.34, 4.91, 5.00 | 4.49, 4.52, 4.60 |
| `EXCEPT` | 4.81, 5.28, 4.64 | 4.93, 5.10, 4.28 |
| `NOT EXISTS` | 7.29, 6.59, 7.00 | 6.07, 6.38, 6.55 |
| A windowed CTE, joined to itself | 8.10, 8.60, 8.72 | 6.72, 7.51, 7.27 |
| The rows of one small lane | 0.17, 0.17, 0.19 | 0.12, 0.12, 0.12 |
| The headline, without estimates | 9.30, 10.56, 11.08 | 9.02, 9.95, 8.78 |
| Revenue by month, likewise | 0.35, 0.45, 0.49 | 0.25, 0.29, 0.29 |
| The top carriers, likewise | 0.90, 0.84, 0.88 | 0.64, 0.73, 0.69 |

Query 9 is 2.8 times dearer, and its cause was not looked for here. No other query's median rose by a fifth. Fourteen of the 22 state an interval, in both builds.

### Intervals

`coverage --faults` passed at `fa0ce80f`, on 20 million events with 300 askings of each query. Its lowest coverage was 96.1% by the join key with a fixed layout, and 95.8% by the events' own key with `auto`.

`slack` says how many times wider the intervals are than 95% needs. It ran once for each row, at that size and with its own literals, so its noise is not known.

| `c173364`, then `fa0ce80f` | The median query | The headline's 20 largest lanes | Its lanes 21 to 500 |
|---|---|---|---|
| By the join key, `fixed` | 1.89, **2.24** | 3.18, 3.27 | 19.5, 20.0 |
| By the join key, `auto` | 1.25, 1.26 | 1.28, 1.26 | 3.69, 3.59 |
| By their own key, `fixed` | 1.22, 1.25 | 1.26, 1.25 | 3.43, 3.45 |
| By their own key, `auto` | 1.19, **1.28** | 1.29, 1.28 | 3.73, 3.37 |

The headline is level. The median query is wider in all four, so "no worse" is not shown.
