# What the bug fixes cost

Before: `a220714`. After: `46957cb`.

- At 8 million events, the acceptance mix takes about twice the CPU, and is no longer cheaper than DuckDB.
- At 20 million, the mix's ranges overlap, but `top_carriers` takes 3.8 times the CPU to be usable.
- Large groups' intervals are about as wide as before. Those of `margin_per_lane`'s smaller groups, already
  over ±1,000%, are up to 174 times wider.
- `executemany` takes half the time. A large CSV load and a rolling median may be about 15% slower: two runs of three were.

No cause was profiled.

## Method

Each commit was built with `make build python-tools` on a virtual machine with 32 AMD EPYC cores and 128 GiB, which ran
nothing else but shared its host. The commits took turns, three runs each, with no warm-up run. No run was dropped.
A cell is the median (least to most). A ratio is bold where the two ranges do not overlap, which with three runs can be chance.

Each run did this, and then the steps under "Commands and SQL". The sampler changed for tables of up to 2^24 rows:
the events lie on either side of that, and the other tables below it at both sizes.

```
for rows in 8e6 2e7; do for check in mix slack; do
  ../shared/acceptance/run $check --rows $rows --runs 40
done; done
```

## CPU

The weighted mix is the mean of the seven queries by their weights. CPU is counted in steps of 10 ms.
Single queries are listed where their ranges do not overlap.

| Core-milliseconds | Before | After | After / before |
|---|---|---|---|
| Weighted mix, 8M, to usable | 155 (149 to 156) | 291 (272 to 306) | **1.88** |
| Weighted mix, 8M, to exact | 192 (182 to 204) | 326 (326 to 330) | **1.70** |
| Weighted mix, 20M, to usable | 244 (224 to 244) | 250 (242 to 300) | 1.02 |
| Weighted mix, 20M, to exact | 348 (326 to 356) | 345 (342 to 398) | 0.99 |
| `margin_per_lane`, 8M, to usable | 170 (160 to 180) | 470 (430 to 480) | **2.76** |
| `margin_share_by_region`, 8M, to usable | 120 (120 to 140) | 180 (160 to 180) | **1.50** |
| `one_lane_spot_or_contract`, 8M, to usable | 80 (80 to 80) | 110 (100 to 110) | **1.38** |
| `margin_per_lane`, 8M, to exact | 280 (260 to 290) | 570 (460 to 600) | **2.04** |
| `margin_share_by_region`, 8M, to exact | 120 (110 to 130) | 170 (160 to 170) | **1.42** |
| `one_lane_spot_or_contract`, 8M, to exact | 70 (70 to 80) | 100 (100 to 120) | **1.43** |
| `top_carriers`, 20M, to usable | 90 (80 to 100) | 340 (280 to 340) | **3.78** |
| `top_carriers`, 20M, to exact | 140 (130 to 140) | 380 (320 to 380) | **2.71** |

| Times less CPU than DuckDB (more is better) | Before | After | After / before |
|---|---|---|---|
| 8M, to usable | 1.8 (1.7 to 1.9) | 1 (0.9 to 1) | **0.56** |
| 8M, to exact | 1.44 (1.33 to 1.5) | 0.86 (0.83 to 0.93) | **0.60** |
| 20M, to usable | 4.8 (4.5 to 5.2) | 4.2 (3.7 to 4.8) | 0.88 |
| 20M, to exact | 3.28 (3.14 to 3.61) | 3.08 (2.82 to 3.36) | 0.94 |

## Intervals

| Times wider than need be | Before | After | After / before |
|---|---|---|---|
| Median query, 8M | 2.42 (1.98 to 2.6) | 2.52 (1.95 to 2.64) | 1.04 |
| Median query, 20M | 1.29 (1.2 to 1.49) | 2 (1.99 to 2.03) | **1.55** |
| `margin_per_lane`, large groups, 8M | 3.55 (3.53 to 3.76) | 3.65 (3.35 to 3.86) | 1.03 |
| `margin_per_lane`, large groups, 20M | 3.32 (3.29 to 3.53) | 2.94 (2.91 to 3.08) | **0.89** |

The median query's rise at 20M is mostly a change in who is counted: `one_carriers_market` had no figure before and has
2.1 to 3.0 now. Over the same six queries, the median after is 1.56 (1.43 to 1.67).

| Median half-width, ±% | Before | After | After / before |
|---|---|---|---|
| `margin_per_lane`, large, 8M | 17.5 (17.4 to 17.7) | 17.4 (17.2 to 18.9) | 0.99 |
| `margin_per_lane`, middling, 8M | 4,170 (4,090 to 4,200) | 246,000 (246,000 to 271,000) | **59** |
| `margin_per_lane`, small, 8M | 10,600 (10,500 to 10,600) | 461,000 (460,000 to 465,000) | **43** |
| `margin_per_lane`, large, 20M | 5.5 (5.27 to 7.13) | 5.34 (5.18 to 5.42) | 0.97 |
| `margin_per_lane`, middling, 20M | 1,960 (1,920 to 2,000) | 2,980 (2,870 to 3,180) | **1.52** |
| `margin_per_lane`, small, 20M | 5,170 (5,120 to 5,390) | 897,000 (889,000 to 897,000) | **174** |
| `revenue_by_month`, 8M | 1.93 (1.89 to 1.94) | 1.94 (1.93 to 1.95) | 1.01 |
| `revenue_by_month`, 20M | 1.1 (1.07 to 1.23) | 1.23 (1.22 to 1.23) | 1.12 |
| `margin_share_by_region`, large, 8M | 5.17 (5.02 to 5.35) | 5.1 (4.98 to 5.26) | 0.99 |
| `margin_share_by_region`, large, 20M | 2.66 (2.62 to 2.69) | 2.67 (2.62 to 2.77) | 1.00 |
| `top_carriers`, 8M | 7.01 (6.66 to 7.06) | 7.03 (6.78 to 7.09) | 1.00 |
| `top_carriers`, 20M | 1.22 (1.21 to 1.24) | 1.16 (1.15 to 1.17) | **0.95** |
| `price_against_market`, 8M | 3.67 (3.66 to 4.12) | 3.35 (3.03 to 3.45) | **0.91** |
| `price_against_market`, 20M | 1.77 (1.76 to 1.97) | 1.89 (1.83 to 2.07) | 1.07 |
| `one_lane_spot_or_contract`, 8M | 48 (36.4 to 436) | 257 (86.6 to 608) | 5.35 |
| `one_lane_spot_or_contract`, 20M | 19.5 (7.57 to 81.6) | 33.8 (23.2 to 285) | 1.73 |
| `one_carriers_market`, 20M | 772 (747 to 3,410) | 66,500 (22,000 to 75,500) | **86** |

The two queries about one lane or carrier vary up to twelvefold between runs of one commit, so their ratios are rough.
At 8M, `one_carriers_market` gave an estimate in only one run of each commit: ±959% before and ±14,200% after.

## Commands and SQL

The cluster is `ballpark cluster up --dir DIR --layout fixed`: three workers and three copies. DuckDB writes the files:

```sql
COPY (SELECT i id, i % 1000 g, hash(i) % 9999 / 8 x, md5(i::TEXT) s, 'city ' || i % 97 u
      FROM range(3000000) r(i)) TO 't.csv'  -- also t.parquet, and both with 5 rows
```

`ballpark load TABLE FILE` makes a new table each time. `ballpark export t out.parquet` and these queries, sent to
`POST /v1/query` and read until exact, use a table loaded from Parquet. A run's figure is the median of nine tries at 5 rows and three at 3M.

```sql
SELECT COUNT(*) FROM t a WHERE x > (SELECT AVG(x) FROM t b WHERE b.g = a.g);
SELECT SUM(v) FROM (SELECT MEDIAN(x) OVER (ORDER BY id ROWS 5 PRECEDING) v FROM t);
SELECT SUM(v) FROM (SELECT SUM(x) OVER (ORDER BY id) v FROM t);
```

The INSERTs put one integer a row through psycopg, with `autocommit=True`: 200 calls of `execute`, then
`executemany("INSERT INTO w VALUES (%s)", rows)` with 100 rows (the median of three tries) and with 5,000 (one try).

| Wall milliseconds | Before | After | After / before |
|---|---|---|---|
| `load`, CSV, 5 rows | 51.3 (46.7 to 53.4) | 52.2 (49.3 to 56.3) | 1.02 |
| `load`, CSV, 3M rows | 1,227 (1,174 to 1,260) | 1,424 (1,051 to 1,571) | 1.16 |
| `load`, Parquet, 5 rows | 49.9 (44.5 to 53.1) | 50.2 (45.3 to 54.9) | 1.01 |
| `load`, Parquet, 3M rows | 776 (767 to 786) | 728 (643 to 800) | 0.94 |
| `export`, 5 rows | 25.4 (24.7 to 26.1) | 26.4 (25.8 to 27.5) | 1.04 |
| `export`, 3M rows | 1,518 (1,426 to 1,602) | 1,580 (1,256 to 1,584) | 1.04 |
| Correlated subquery, 5 rows | 12.7 (11.8 to 15.8) | 11.4 (11.3 to 13.4) | 0.90 |
| Correlated subquery, 3M rows | 283 (220 to 289) | 230 (205 to 270) | 0.81 |
| Rolling median, 5 rows | 7.2 (5.5 to 7.5) | 6.4 (5.5 to 6.7) | 0.89 |
| Rolling median, 3M rows | 5,194 (5,114 to 5,258) | 5,918 (5,222 to 5,949) | 1.14 |
| Running sum, 5 rows | 7.1 (6.3 to 7.2) | 5.3 (5.3 to 5.8) | **0.75** |
| Running sum, 3M rows | 1,655 (1,653 to 1,880) | 1,779 (1,644 to 1,897) | 1.07 |
| 200 single-row INSERTs | 3,702 (3,548 to 4,477) | 3,593 (3,096 to 4,312) | 0.97 |
| `executemany`, 100 rows | 1,951 (1,926 to 2,443) | 1,042 (945 to 1,377) | **0.53** |
| `executemany`, 5,000 rows | 101,222 (100,979 to 114,670) | 52,874 (48,018 to 58,613) | **0.52** |

## Not measured

- Whether the answers are right or the intervals cover. `slack` asked each query 40 times, not its usual 300.
- More than 20 million events, quotes above the sampler's limit, other shard keys, `--layout auto`, many analysts, faults, etcd, several coordinators.
- JSON, buckets, `--merge-schema`, `--totals skip`, retention, explicit transactions, `STDDEV`, TPC-H, and memory.
