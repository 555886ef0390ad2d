# The last timings

The engine of `0e8b08cc` ran in turn with earlier builds, three times each. Several figures in a cell are one for each run, in order. The later fixes, such as [the warm-up](../warming-the-other-holders.md), were not timed here.
Unless a section says otherwise, the data is 100 million events that are sharded by their own key, on six workers with two copies, once `--layout auto` had settled. A query's cost is the median of five askings with fresh literals, and DuckDB judged every exact answer.
The mix weighs seven queries, and "times less CPU" is against DuckDB on the same tables. The drivers are not in this repository.

## Against the release `6cc3c335`

Both had a fresh machine of 32 AMD EPYC cores and 128 GiB to themselves. Its cores waited for their host for 303, 110 and 5 s in the release's runs, and for 204, 14 and 1 s in this engine's, so the first runs are the noisiest.

| | `6cc3c335` | This engine |
|---|---|---|
| The mix to usable, times less CPU | 13.8, 12.5, 14.6 | 23.0, 27.2, 29.4 |
| The mix to exact, times less CPU | 4.6, 4.4, 5.4 | 9.9, 10.2, 13.0 |
| Laying out, core-s | 295, 288, 303 | 38, 34, 35 |
| Loading, s | 23, 19, 15 | 18, 17, 19 |

| Core-s | `6cc3c335` to usable | This engine | `6cc3c335` to exact | This engine |
|---|---|---|---|---|
| `margin_per_lane`, the headline | 0.57, 0.59, 0.66 | 0.34, 0.32, 0.27 | 1.75, 1.70, 1.60 | 0.93, 0.95, 0.67 |
| `revenue_by_month` | 0.54, 0.56, 0.48 | 0.17, 0.16, 0.15 | 1.41, 1.17, 1.26 | 0.26, 0.33, 0.26 |
| `margin_share_by_region` | 0.30, 0.32, 0.29 | 0.18, 0.15, 0.16 | 2.18, 2.23, 2.03 | 0.70, 0.68, 0.55 |
| `one_lane_spot_or_contract` | 0.10, 0.16, 0.11 | **0.36**, 0.11, 0.10 | 0.32, 0.30, 0.27 | **0.35**, 0.13, 0.18 |
| `top_carriers` | 0.50, 0.49, 0.41 | 0.16, 0.13, 0.13 | 0.74, 0.65, 0.55 | 0.31, 0.22, 0.26 |
| `price_against_market` | 1.36, 1.49, 1.29 | 0.70, 0.55, 0.65 | 3.13, 3.72, 3.20 | 1.36, 0.99, 1.06 |
| `one_carriers_market` | 0.38, 0.35, 0.29 | 0.22, 0.18, 0.17 | 0.37, 0.33, 0.30 | 0.27, 0.18, 0.20 |

The mix costs about half as much. Loading did not change beyond its noise. The question about one lane was dearer than the release's in the first run, for a cause that was not looked for.

## Beside DuckDB and ClickHouse

After each of this engine's runs, DuckDB 2.0 and ClickHouse (chdb 4.6) gave the headline's exact answer on the same machine, from their own storage and with no tuning. The joined table has only the query's six columns, in the order of time.
Making it is not charged, and neither is Ballpark's laying out. Each figure is the median of five askings after one to warm up. All four agreed on the one lane's margin that was compared.

| The headline, core-s | |
|---|---|
| DuckDB on the tables | 11.1, 9.3, 10.0 |
| ClickHouse on the tables | 8.6, 9.3, 9.0 |
| DuckDB, already joined | 2.49, 2.08, 2.16 |
| ClickHouse, already joined | 2.29, 2.33, 2.22 |
| **Times less CPU than the best of those, to usable** | **6.7, 6.5, 8.0** |
| **To exact** | **2.5, 2.2, 3.2** |

The first ratio is below [the 11 to 18 of 400 million events](results-up-to-2fd20bee.md#beside-duckdb-and-clickhouse). An exact answer's cost follows the rows, and a usable one's does so far less.

## Against `07c3d5eb`

The mix had 16 cores of another quiet machine. TPC-H at scale 10 had the other 16, with four workers, a fixed layout and one timed run of each query.

| | `07c3d5eb` | This engine | Target |
|---|---|---|---|
| The mix to usable, times less CPU | 26.2, 22.8, 25.7 | 26.2, 23.8, 26.9 | 27: **missed** |
| The mix to exact, times less CPU | 9.97, 10.30, 8.70 | 10.87, 11.18, 11.50 | 10: met |
| The headline to usable, core-s | 0.31, 0.37, 0.28 | 0.30, 0.32, 0.31 | |
| The headline to exact, core-s | 0.93, 0.86, 0.98 | 0.80, 0.74, 0.80 | |
| Loading, s | 28, 23, 22 | 21, 20, 21 | At most a fifth dearer: met |
| Laying out, core-s | 29, 30, 26 | **46, 46, 48** | |
| TPC-H's CPU over DuckDB's | 0.78, 0.75, 0.77 | **0.98, 1.00, 1.02** | At most a fifth dearer: **missed** |

In both builds, all 22 answers of TPC-H equalled DuckDB's, and 14 had an interval before the end.

## Against the first version

The first version has no layouts, so here the tables are sharded by their join key and both builds have a fixed layout. They had another fresh machine of 32 cores. Its cores waited 126 s for their host in the first version's first run, and under 5 s in the others.

| | `10e664c` | This engine |
|---|---|---|
| The mix to usable, times less CPU | 4.7, 5.2, 4.4 | 11.8, 11.7, 11.7 |
| The mix to exact, times less CPU | 3.5, 4.0, 3.4 | 10.5, 10.5, 10.7 |
| The headline to usable, core-s | 1.80, 1.78, 2.44 | 0.58, 0.64, 0.60 |
| The headline to exact, core-s | 1.67, 1.77, 2.55 | 0.61, 0.70, 0.58 |
| `price_against_market` to usable, core-s | 7.37, 6.14, 6.57 | 1.17, 1.02, 1.39 |
| `margin_share_by_region` to usable, core-s | 0.35, 0.42, 0.42 | **0.88, 0.94, 0.85** |
| Loading, s | 39, 23, 23 | 13, 14, 14 |

**With a fixed layout and this many rows, six of the seven queries were usable only once all was read.** The first version stopped early in four. This engine's scattered rounds give way to a plain scan
[when that is cheaper](../../docs/estimator.md#1-the-design-design), which is the likely cause. So the gain here is almost all the scan's, and `margin_share_by_region` costs twice as much to be usable as it did.
