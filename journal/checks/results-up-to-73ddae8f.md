# Results up to `73ddae8f`

This was the page of results. [The present one](../../docs/performance.md) has only the latest figure for each target.

With 2 billion events on 64 cores, 200 analysts get a usable answer with a p99 of 1.37 s while machines fail. At 400 million, the headline query
is usable for 27 to 28 times less CPU than DuckDB's exact answer takes. Each figure names its commit, and the command that repeats it.
**Those from before `3868891` flatter the present build**, whose [wider](../closing-the-blind-spots.md) [intervals](../the-largest-key.md) have the headline read some 40% more rows.
[About a tenth of the CPU](../winning-the-rows-back.md) has been won back since.
**Only the figures for [exploring](#exploring-one-table) and [corrections](#corrections) were taken after the fixes that followed `255d56e`**, which [cost some more](what-the-fixes-cost.md). Begin with:

```sh
make build tools
export TMPDIR=/dev/shm PATH=$PWD/target/release:$PATH
```

## Targets

| Target | Measured | |
|---|---|---|
| Headline at 400M: 30x less CPU to usable than DuckDB's exact answer | [27.1x](the-runs-up-to-f38ca61.md#the-acceptance-checks) at `00f496a`, and 28.4x at `f6af7db` | **missed** |
| Headline at 400M: 3x less CPU to exact | 5.5x and 5.9x, in those runs | met |
| No query over 1.5x DuckDB's CPU to exact | `top_carriers` is 2.0x, 1.9x, 2.1x; the next is 1.18x at worst | **missed** |
| 200 analysts at 400M, calm: p99 under 2 s | [0.60 s](the-runs-up-to-f38ca61.md#the-acceptance-checks) over 3,327 queries, at `00f496a` | met |
| The same with faults | 0.54 s over 3,441; with a slow worker too, 1.20 s at `4f06b18` | met |
| Loading: at most 5x DuckDB's CPU for each copy | 1.24x, 1.20x, 1.16x; 3.05x for one copy of 2 billion | met |
| An idle worker under 40 MB | after queries at 400M, 23 MiB if it is one of 1,000 and 102 if one of 10 ([journal](../idle-memory.md)) | **missed** on few workers |
| 1,000 nodes on one host: right answers, in 64 GiB | five exact answers right; 53 GiB at most | met |
| The same: a cancel stops them within 2 s | 0.19 cores were still in use, from 33; idle they use 0.27 | met; an earlier build missed |
| Headline at 2 billion: 150x less CPU to usable | [110x](#two-billion-events-on-one-host) (one run) | **missed** |
| CPU to usable grows under 2x for 10x the data | [5.7x for the headline](#ten-times-the-data), 1.7x by month, and none for one mean | **missed** |
| And under 3x from 10 to 1,000 nodes | [1.55x](#a-thousand-workers-on-one-host), where the data fills only 64 of them; 3.9x if it is spread over 256 partitions | met so far as that goes |
| 200 analysts at 2 billion on 64 cores: p99 under 5 s | [0.95 s calm, and 1.37 s with faults](runs-on-separate-machines.md) | met |
| 1,000 nodes over 200 GB, with the analysts | [a median of 2 to 15 s](runs-on-separate-machines.md) with faults, and 5 errors, at 10 billion events on 400 cores | **missed** |
| 40 billion events on 400 machines | not run: [the rehearsal at a tenth of that](runs-on-separate-machines.md) had a p99 of 2.61 s at `a7f2f318`, in one run of 1,595 queries | **missed** |
| Alternating runs against the `baseline` commit | 5.3x, 4.3x and 2.6x less CPU to usable, and a p99 17 to 22 times shorter, [at `977c40f`](#the-baseline); [2.4x](../winning-the-rows-back.md#against-the-first-version) at `47d50e8` | |
| A load every second for an hour: queries at most 1.5x dearer | 1.35x at worst (`make bench-trickle` at `089e090`; [journal](../compaction.md)) | met |
| Spark, once | 40x our CPU to exact, at 100M on a busy host; see [Spark](#spark) | |

## Exploring one table

Twenty-five varied questions, of 1 to 184,000 groups, on one table of 99 million rows and 30 columns that is already joined.
The cluster has four workers of three threads and one copy, on 12 cores of a crowded AMD EPYC. A question's cost is the CPU time of all nodes,
beside DuckDB 2.0's exact answer on the same table. The data's generator is not in this repository. One run, at about `a3ccd057`, with only the scan's crates fully optimised:

| Target | Times less CPU than DuckDB | |
|---|---|---|
| To usable: 10 | 5.0 | **missed** |
| To exact: 2 | 2.44 | met |
| No exact answer dearer by over a fifth | Three small questions take 1.3 to 1.4 times as much | **missed** |

## Exploring the tables

Two hundred analysts ask ever new questions of 100 million events and their five joins, on 16 cores, with faults. The headline is that of 400 million events by their own key,
with `--layout auto`. Three alternating runs, [with these limits](exploring-beside-corrections.md):

| | Target | `73ddae8f`, whose analysts had two corrections a second | `c173364`, with none | |
|---|---|---|---|---|
| p99 of ordinary questions, s | 1 | 0.82, 0.92, 0.84 | 16.2, 15.2, 20.2 | met |
| p99 of all, s | 5 | 0.91, 1.03, 0.84 | 19.9, 19.3, 23.7 | met |
| Corrections' median, s | 0.2 | 0.05, 0.06, 0.05 | | met |
| Times less CPU than DuckDB | 12 | 2.7, 3.5, 1.9 | 2.1, 2.2, 1.0 | **missed** |
| Headline to usable, core-s | 0.15 | 0.58, 0.82, 0.70 | 0.47, 0.45, 0.62 | **missed** |
| Headline to exact, core-s | 1.1 | 8.9, 11.5, 7.5 | 4.5, 4.1, 4.5 | **missed**, and dearer |
| Laying out for it, core-s | | 32, 50, 39 | 1,422, 1,431, 1,388 | |

## On any layout

Four hundred million events, 6 workers and two copies on 32 cores. These are the figures of the acceptance checks `mix` and `analysts --faults`, one run of each. *Times less CPU* is against
DuckDB's exact answer in the same run. DuckDB's headline took 49 to 59 core-s in these, and 24 on another day, so the core-seconds are the steadier figure.

| Layout | | Mix, times less CPU: usable, exact | Headline, core-s: usable, exact | The same at `8cd8b4f`, in turn |
|---|---|---|---|---|
| By own key | `auto`, `020016a` | 68, 8.6 | 0.48, 4.3 | 49, 246 |
| By business key | | 60, 8.2 | 0.54, 5.1 | 54, 149 |
| By join key | | 56, 8.9 | 0.46, 4.5 | 1.8, 10.8 |
| By own key | `fixed`, `a858578` | 34, 1.6 | 1.3, 32 | 49, 245 |
| By business key | | 24, 2.0 | 1.9, 24 | 53, 144 |
| By join key | | 22, 7.0 | 2.3, 7.8 | 1.8, 12.8 |

| Target | Measured | |
|---|---|---|
| `auto`: the mix 30x and 3x, the headline 60x and 3x | 56x and 8.2x; 103x and 11x, at worst. Undeclared keys were not run at this size. | met |
| `auto`: p99 of 0.5 s under faults | 0.54 s over 3,263 queries by own key, at `9a051d1`, on a busy host | **missed** |
| `fixed`: the mix and the headline 6x and 1x | 22x and 1.6x at worst. For undeclared keys, see [the journal](../perfect-hash-joins.md). | met |
| `fixed`: p99 of 5 s under faults | 2.3 s for the mix and 2.5 s for the headline, by own key, at `b81041c`. At 100 million on 8 cores: 0.9, 1.6 and 1.0 s by own, business and no key. | met |
| `fixed`: by join key no slower | The mix is 22x less to usable where it was 29x, and 7.0x to exact where it was 4.8x. | **missed** to usable |
| `auto`: lanes 21 to 500 within ±10% when the headline is usable | ±11.7%, at `e42ad0b` | **missed** |
| `auto`: the headline 300x at 2 billion | not measured | |
| Building costs at most twice what loading did | 1.3x in one go, at `e42ad0b`. Where each new query widens the projection and its build begins again, settling took 1,250 to 1,700 core-s with the first askings, and loading takes about 550. | **missed** then |
| Building at most doubles the p99 | not measured | |
| A load every 10 s: p99 and widths at most 1.5x | `auto`: 1.09x, and widths 1.23x. `fixed`: **2.3x**, and widths 1.25x; any load has a partitioned lookup indexed again. `bench_arrivals.py 1e8 LAYOUT 100` on 8 cores, at `792f298`: some 650 queries a spell. | **missed** with `fixed` |

Three [data sets](ordinary-tables) were written by somebody who had not seen the design. They are small, so most of their queries read everything before they are usable.

| Mix, times less CPU: usable, exact | `health` | `hiring` | `factory` |
|---|---|---|---|
| `auto`, 30 million rows, on a busy host | 5.9, 3.9 | 9.3, 4.9 | 8.6, 7.1 |
| `fixed`, 10 million rows, on 8 cores | 0.4, 0.44 | 1.0, 0.87 | 0.4, 0.41 |

## Corrections

`make bench-corrections`, at smaller sizes than its own: `tests/bench_corrections.py 3e6 3e7 --repeats 30`. Four workers with three copies shared
4 cores and a disk on a host with a load average near 100, and the build was at `opt-level = 1`. One run. Bytes are those of all nodes.

| Statement by key | Target at 100 million events | 3 million: median, ms | 30 million: median, ms | CPU, ms | KiB written |
|---|---|---|---|---|---|
| UPDATE of one row | 50 ms and 1 MiB | 70 | 68 | 54 | 74 |
| DELETE of one row | the same | 69 | 68 | 43 | 57 |
| INSERT of one row | the same | 76 | 74 | 49 | 64 |
| UPDATE of 1,000 scattered rows | 500 ms | 98 | 104 | 127 | 501 |
| DELETE of 1,000 scattered rows | the same | 95 | 88 | 79 | 358 |

**One row misses its 50 ms on that disk.** With the files in memory it takes 25 ms. Nothing was run at 100 million events or more.

`tests/bench_corrections.py 2e7 --feed 420` sent a batch of nearly 20,000 upserts each second for seven minutes, with 30 s of history, on 3 cores that test suites shared. A batch took 0.40 s
at the median and 6 s at most, on 0.7 cores. Two queries then cost 0.97 and 1.14 times as much. The disks grew from 2.0 to 2.6 GiB in 84 s, and
then stayed near 2.7 GiB, with a peak of 3.4. On 10 million events, where the same feed replaces the recent rows more often, the query of those cost 1.8 times as much.

## The setting

| | |
|---|---|
| Rows | 400 million events, 30 million quotes, 500,000 tariffs, 20,000 lanes |
| Bytes | 10.8 GB stored, for two copies |
| Machine | 32 virtual AMD EPYC cores and 125 GiB, running nothing else; the load generator shares it |
| Data to memory | 0.08. All files were in `/dev/shm`, so no figure includes a disk |
| Cluster | 6 workers, 1 coordinator, the embedded catalog |

Runs 1, 2 and 3 are at `977c40f`, with the seeds 51, 52 and 53. A seed fixes the data and the literals.

```sh
scripts/measure target/release/ballpark 51 225 calm --repeats 3
```

| Loading from Parquet | Seconds | Core-s, both copies | Peak memory | DuckDB, seconds | DuckDB, core-s |
|---|---|---|---|---|---|
| Run 1 | 47.8 | 540 | 13.2 GB | 8.5 | 217 |
| Run 2 | 49.6 | 559 | 13.3 GB | 9.2 | 233 |
| Run 3 | 49.7 | 557 | 13.1 GB | 10.3 | 241 |

From CSV a copy cost 0.59x DuckDB's CPU, for 20 million events on a busy host
(`tests/bench_load.py 40e6 --workers 3 --worker-flag=--threads=2`, once, at `c667fdb`).

## Two hundred analysts

![p99 to usable in each run](p99.svg)

One run under faults, at `4f06b18`. Every 60 s a worker crashes or pauses for 15 s, and the worker with the most data runs
one tick in ten throughout. The only coordinator is spared, and no network is cut: for those, see
[the runs on separate machines](runs-on-separate-machines.md).

```sh
eval "$(ballpark cluster up --dir /dev/shm/cluster --workers 6 --copies 2 2>&1 | grep 'export BALLPARK_URL')"
ballpark generate --events 400e6 --seed 54
ballpark analysts --seconds 480 --literals 5 --seed 54 --faults /dev/shm/cluster
```

| Under faults, in seconds to usable | Queries | p50 | p95 | p99 | Longest |
|---|---|---|---|---|---|
| **The mix** | 3,187 | 0.22 | 0.86 | **1.20** | 2.03 |
| `margin_per_lane` (the headline) | 1,274 | 0.25 | 0.92 | **1.16** | 1.56 |
| `revenue_by_month` | 479 | 0.12 | 0.40 | 0.67 | 0.77 |
| `margin_share_by_region` | 479 | 0.14 | 0.49 | 0.71 | 1.20 |
| `one_lane_spot_or_contract` | 318 | 0.09 | 0.38 | 0.52 | 0.57 |
| `top_carriers` | 318 | 0.18 | 0.45 | 0.55 | 0.70 |
| `price_against_market` | 159 | 0.59 | 1.36 | 1.64 | 2.03 |
| `one_carriers_market` | 160 | 0.23 | 0.86 | 1.34 | 1.38 |

- They asked 6.6 queries a second, none failed, and at most 4 were running on to exact at once.
- The truth is the cluster's own exact answer, and all 509 exact answers agreed with it. No query's coverage was short. The
  headline's was 96.4% for large groups and 99.9% for small ones.
- When the headline is usable, 32% of its rows lie in groups known to within 1%.
- Each query has five sets of literals. No answer is cached, but lookup tables and pages are warm.

| Calm, in seconds to usable | Queries | A second | Headline p50 | Headline p99 | Mix p99 | Longest | Greatest backlog |
|---|---|---|---|---|---|---|---|
| Run 1 | 336 | 6.3 | 0.24 | 0.36 | **0.57** | 0.66 | 3 |
| Run 2 | 287 | 6.5 | 0.25 | 0.51 | **0.69** | 0.77 | 3 |
| Run 3 | 301 | 6.5 | 0.26 | 0.57 | **0.89** | 1.10 | 4 |

**These three are far short of the 3,000 queries that a p99 needs.** No query failed, all 171 exact answers agreed, and no
coverage was short.

When all 200 ask at the same moment, the p99 was 9.06 s (`ballpark analysts --burst --literals 1 --seed 2`, once, at `45b40ca`,
where that flag was `--questions 20`). A burst takes as long as its work does, [in any order](../scheduling.md#all-at-once).

## A thousand workers on one host

`tests/bench_workers.py 1e8 10 1000`, with two copies, at `f48cbe4`. One run, on a very busy host.

| | 10 workers | 1,000 workers |
|---|---|---|
| Partitions, and the workers that hold any | 32, on 10 | 32, on **64** |
| Headline to usable, seconds | 0.30 | 0.24 |
| The first time | 0.53 | 0.37 |
| Core-s of all nodes | 0.55 | **0.85** |
| Five exact answers equal the generator's | yes | yes |
| Cores in use from 2 to 3 s after 200 queries were cancelled | 0.00 | 0.22 |
| Cores in use when idle | 0.02 | 0.51 |
| Most memory of all nodes, loading included, GiB | 16 | 21 |
| An idle worker afterwards, MiB: mean and most | **60**, 69 | 8, 33 |

**The command fails**: it allows 1.5x, and 40 MB for an idle worker. [Partitions follow the data](../partitions-follow-the-data.md), so most of the thousand are idle here.
A round costs about a millisecond for each worker that it visits, and 0.2 ms for each partition (`make bench-rounds`).

## Ten times the data

`make bench-rows`, at `f48cbe4`: core-seconds to usable on ten workers. One run, on a very busy host.

| | 100 million events | 1 billion | Just after a small load |
|---|---|---|---|
| One mean | 0.053 | 0.038 | 0.15 |
| Revenue by month | 0.49 | 0.86 | 0.95 |
| The headline | 0.58 | 3.33 | 4.83 |

The headline reads 2.4 times as many rows of the larger table, and each costs more ([journal](../partitions-follow-the-data.md#ten-times-the-data)).

## One query at a time

Core-seconds of all nodes in runs 1, 2 and 3. Each is a median of three, after a warm-up.

| Query | To usable | To exact | DuckDB |
|---|---|---|---|
| `margin_per_lane` (the headline) | 0.96, 1.48, 1.96 | 8.47, 12.50, 9.02 | 47.5, 52.4, 49.0 |
| `revenue_by_month` | 0.32, 0.19, 0.35 | 0.91, 0.91, 1.50 | 1.26, 1.33, 1.83 |
| `margin_share_by_region` | 0.51, 0.34, 0.45 | 5.35, 5.77, 5.64 | 53.5, 51.1, 53.4 |
| `one_lane_spot_or_contract` | 0.40, 0.42, 0.29 | 0.69, 0.71, 0.69 | 2.29, 2.49, 2.66 |
| `top_carriers` | 0.37, 0.37, 0.34 | **1.88, 1.90, 1.99** | 0.95, 0.97, 0.95 |
| `price_against_market` | 3.93, 3.01, 4.14 | 8.19, 6.86, 8.50 | 6.95, 6.56, 7.57 |
| `one_carriers_market` | 1.02, 0.97, 1.45 | 0.96, 1.19, 1.33 | 2.04, 2.21, 2.87 |

The slowest of the three runs, in seconds, and the most that was sent between nodes:

| Query | To usable | To exact | DuckDB | MB sent to exact |
|---|---|---|---|---|
| `margin_per_lane` | 0.24 | 0.82 | 1.74 | 127.3 (19.7 in the other two) |
| `revenue_by_month` | 0.09 | 0.22 | 0.06 | 0.1 |
| `margin_share_by_region` | 0.11 | 0.43 | 1.80 | 0.3 |
| `one_lane_spot_or_contract` | 0.08 | 0.24 | 0.12 | 0.1 |
| `top_carriers` | 0.15 | 0.34 | 0.07 | 52.6 |
| `price_against_market` | 0.48 | 0.92 | 0.28 | 115.5 |
| `one_carriers_market` | 0.19 | 0.19 | 0.10 | 0.3 |

![CPU to exact against DuckDB](cpu-to-exact.svg)

- **The headline's cost to usable varies twofold**, though it read much the same in each run: 25, 26 and 29 million rows.
  We do not know why. The virtual cores waited longer for their host in each later run.
- `top_carriers` is the miss. Every task returns totals for up to 80,000 carriers, and its profile is
  [flat](../decoding-less.md) otherwise.
- By the clock, DuckDB reaches the exact answer first in five queries of the seven.
- `one_carriers_market` is usable only when it is exact, so at this size estimating saves it nothing.
- DuckDB is given `price_against_market` rewritten by hand to aggregate before it joins.

### The baseline

`baseline` (`10e664c`) and `977c40f` ran in turn on one host, with the same seed in each pair. The later build drives and
judges both: give `scripts/measure` the baseline's binary.

| Runs 1, 2, 3 | `baseline` | `977c40f` |
|---|---|---|
| Analysts, calm: mix p99, s | 11.2, 15.2, 15.4 | 0.57, 0.69, 0.89 |
| Headline p99, s | 7.1, 9.2, 8.0 | 0.36, 0.51, 0.57 |
| Queries | 241, 233, 231 | 336, 287, 301 |
| Headline alone to usable, core-s | 5.06, 6.35, 5.02 | 0.96, 1.48, 1.96 |
| Seconds | 0.30, 0.39, 0.29 | 0.15, 0.20, 0.24 |
| Headline alone to exact, core-s | 9.77, 11.91, 10.93 | 8.47, 12.50, 9.02 |
| Seconds | 0.56, 0.74, 0.67 | 0.59, 0.82, 0.61 |
| `price_against_market` to exact, core-s | 60.3, 57.1, 60.2 | 8.2, 6.9, 8.5 |
| Loading, core-s | 599, 462, 466 | 540, 559, 557 |
| Seconds | 81, 71, 76 | 48, 50, 50 |
| Peak memory, GB | 32, 33, 33 | 13, 13, 13 |

The headline's exact answer is about as dear as it was, and in two pairs of three loading took a fifth more CPU.
The baseline's analysts asked for only 40 s, and were served 4.7 to 5.0 queries a second.

### Two billion events on one host

One run of `ballpark bench --events 2e9 --copies 1 --seed 32` at `4dec341`, which stored 27 GB. It was stopped for time before the
last two queries. Core-seconds, medians of five:

| Query | Usable | Exact | DuckDB |
|---|---|---|---|
| `margin_per_lane` | 2.84 | 55.2 | 312.2 |
| `revenue_by_month` | 0.35 | 7.6 | 6.7 |
| `margin_share_by_region` | 0.58 | 31.0 | 271.3 |
| `one_lane_spot_or_contract` | 0.79 | 4.1 | 8.4 |
| `top_carriers` | 0.71 | 14.7 | 8.7 |

At 400 million the twentieth lane is read half way to its end, which halves the rows that it needs. At 2 billion that help
is gone. [Strata on disk and thinning](../focus.md#strata-on-disk-and-thinning) were tried, and did not pay.

### ClickHouse

The headline through chdb 4, with both large tables ordered and sampled by a hash of the join key. Medians of
three, with the script of `7a36dcb`. The width is that of the widest 95% interval among the sample's 20 largest lanes.

| | Seconds | Core-s | Width |
|---|---|---|---|
| Exact | 2.08 | 53.4 | |
| `SAMPLE 0.01` | 0.10 | 0.7 | ±17% |
| `SAMPLE 0.03` | 0.13 | 1.6 | ±23% |
| `SAMPLE 0.1` | 0.28 | 5.5 | ±40% |
| `SAMPLE 0.3` | 0.68 | 16.4 | ±24% |

No sample came near ±1%, so there is no figure at the same error. The widths do not fall, probably because a few
very busy keys land in or out of the sample whole; we did not confirm that. ClickHouse was not tuned.

```sh
.tools/venv/bin/python -m pip install chdb
ballpark generate --events 400e6 --out /dev/shm/parquet
.tools/venv/bin/python scripts/clickhouse.py /dev/shm/clickhouse /dev/shm/parquet
.tools/venv/bin/python scripts/clickhouse.py /dev/shm/clickhouse
```

### Spark

The headline at **100 million** events, at `c667fdb`, with four threads for each engine. The host had a load average
near 180, so the seconds mean little. Medians of three after a warm-up; the exact answers agreed to 1e-9.

| | Seconds | Core-s |
|---|---|---|
| Spark 4.3 in one process, from Parquet | 23.8 | 75.5 |
| The same, told to join by hash | 20.4 | 65.2 |
| DuckDB, from the same Parquet | 3.8 | 13.9 |
| Ballpark, loaded, to exact | 0.75 | 1.62 |
| Ballpark, loaded, to 1% | 0.30 | 0.55 |

This flatters us: Ballpark sorted the rows when it loaded them, which cost over 100 core-seconds, and the others read the
files as they lie. Spark's tables were not bucketed. It must cast the margin to a double, or it rounds the average;
given that same cast, Ballpark cannot aggregate below the join, and takes 7.8 core-seconds.

```sh
.tools/venv/bin/python -m pip install pyspark
ballpark generate --events 100e6 --out /dev/shm/smaller
.tools/venv/bin/python scripts/spark.py /dev/shm/smaller 4
```

## TPC-H and TPC-DS

At scale 10, all 121 queries equal DuckDB. Of TPC-H, 14 state an interval before the exact answer, where 16 were wanted, and all take 0.93 times
DuckDB's CPU. Of TPC-DS, 47 do, and all take 1.17 times, or 1.74 without the one query on which DuckDB is slow. No query takes over 6 times.
[The journal](../nested-queries.md#measured) has the setting, the coverage and what is not built.

## On separate machines

With 2 billion events on 64 cores the p99 is 1.37 s under random faults, against a target of 5 s. Every larger run misses it.
See [the whole report](runs-on-separate-machines.md), which has [a guide to sizing for 60 TB](runs-on-separate-machines.md#sizing-for-60-tb-an-extrapolation). That is an extrapolation.
