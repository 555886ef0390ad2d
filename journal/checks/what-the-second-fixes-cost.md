# What the second bug fixes cost

Before: `a220714`. After: `1208fcb3`. So the figures include [the first fixes](what-the-fixes-after-a220714-cost.md).

- At 100 million events, the acceptance mix takes 2.7 times the CPU to be usable, and 2.1 times to be exact.
  Its lead over DuckDB falls from 13.8 to 4.7 times, and from 6.6 to 2.8.
- Nearly all of that is in `margin_per_lane` and `margin_share_by_region`. `top_carriers` also costs more.
- At 8 million, the mix takes 21 to 35% more, though its ranges overlap. After the first fixes it took 70 to 90% more.
- Tiny queries, loads, the join and `EXISTS` have medians 3 to 36% higher. In seven of those twelve cases the ranges overlap.

No cause was profiled.

## Method

Each commit was built with `make build python-tools` on a virtual machine with 32 AMD EPYC cores and 128 GiB, which ran
nothing else but shared its host. The commits took turns, three runs each, with no warm-up run. No run or step failed, and none was dropped.
A cell is the median, and then all three runs in their order, which give the range. A ratio is bold where the two ranges do not overlap,
which with three runs can be chance.

The last run was disturbed: the machine's cores waited 11, 22 and 20 s for the host's in the runs before, and 4, 3 and 173 s in those after.
That run is the slowest, or tied for it, in every row under "Commands and SQL".

Each run did `../shared/acceptance/run mix --rows 1e8`, then the steps under "Commands and SQL", and then the mix with `--rows 8e6`.

## CPU

The weighted mix is the mean of the seven queries by their weights. CPU is counted in steps of 10 ms.
At 8M, single queries are listed where their ranges do not overlap.

| Core-milliseconds | Before | After | After / before |
|---|---|---|---|
| Weighted mix, 100M, to usable | 555 (517; 578; 555) | 1,516 (1,516; 1,498; 1,568) | **2.73** |
| Weighted mix, 100M, to exact | 1,204 (1,054; 1,204; 1,212) | 2,488 (2,452; 2,488; 2,683) | **2.07** |
| Weighted mix, 8M, to usable | 161 (157; 204; 161) | 218 (204; 218; 223) | 1.35 |
| Weighted mix, 8M, to exact | 210 (200; 257; 210) | 255 (255; 252; 273) | 1.21 |
| `margin_per_lane`, 100M, to usable | 660 (650; 680; 660) | 2,710 (2,690; 2,710; 2,710) | **4.11** |
| `revenue_by_month`, 100M, to usable | 560 (380; 560; 610) | 530 (530; 530; 420) | 0.95 |
| `margin_share_by_region`, 100M, to usable | 480 (450; 530; 480) | 1,460 (1,460; 1,300; 1,580) | **3.04** |
| `one_lane_spot_or_contract`, 100M, to usable | 180 (170; 210; 180) | 250 (220; 250; 290) | **1.39** |
| `top_carriers`, 100M, to usable | 210 (180; 210; 220) | 400 (380; 400; 500) | **1.90** |
| `price_against_market`, 100M, to usable | 1,560 (1,590; 1,560; 1,370) | 1,240 (1,240; 1,160; 1,740) | 0.79 |
| `one_carriers_market`, 100M, to usable | 370 (350; 440; 370) | 350 (380; 330; 350) | 0.95 |
| `margin_per_lane`, 100M, to exact | 1,390 (1,390; 1,420; 1,270) | 3,730 (3,550; 3,730; 3,760) | **2.68** |
| `revenue_by_month`, 100M, to exact | 1,060 (570; 1,060; 1,830) | 1,250 (1,180; 1,250; 1,320) | 1.18 |
| `margin_share_by_region`, 100M, to exact | 1,150 (1,110; 1,200; 1,150) | 4,120 (4,120; 3,800; 4,410) | **3.58** |
| `one_lane_spot_or_contract`, 100M, to exact | 180 (180; 210; 170) | 240 (220; 240; 270) | **1.33** |
| `top_carriers`, 100M, to exact | 420 (330; 420; 430) | 620 (540; 620; 810) | **1.48** |
| `price_against_market`, 100M, to exact | 3,550 (3,550; 4,220; 3,510) | 2,890 (2,890; 2,720; 3,850) | 0.81 |
| `one_carriers_market`, 100M, to exact | 430 (340; 460; 430) | 330 (330; 330; 380) | 0.77 |
| `margin_per_lane`, 8M, to usable | 210 (200; 220; 210) | 290 (280; 290; 310) | **1.38** |
| `margin_share_by_region`, 8M, to usable | 120 (120; 130; 120) | 180 (180; 160; 180) | **1.50** |
| `one_lane_spot_or_contract`, 8M, to usable | 70 (80; 60; 70) | 100 (100; 110; 100) | **1.43** |
| `top_carriers`, 8M, to usable | 50 (50; 40; 50) | 60 (60; 70; 60) | **1.20** |
| `price_against_market`, 8M, to usable | 410 (390; 410; 410) | 450 (450; 560; 450) | **1.10** |
| `margin_per_lane`, 8M, to exact | 300 (300; 300; 310) | 400 (400; 370; 430) | **1.33** |
| `margin_share_by_region`, 8M, to exact | 130 (130; 130; 120) | 170 (170; 170; 180) | **1.31** |
| `one_carriers_market`, 8M, to exact | 190 (190; 190; 190) | 210 (210; 220; 210) | **1.11** |

| Times less CPU than DuckDB (more is better) | Before | After | After / before |
|---|---|---|---|
| 100M, to usable | 13.8 (14.7; 13.7; 13.8) | 4.7 (4.6; 4.7; 4.8) | **0.34** |
| 100M, to exact | 6.59 (7.23; 6.59; 6.3) | 2.81 (2.85; 2.81; 2.79) | **0.43** |
| 8M, to usable | 1.8 (1.9; 1.5; 1.8) | 1.5 (1.5; 1.4; 1.6) | 0.83 |
| 8M, to exact | 1.35 (1.5; 1.19; 1.35) | 1.23 (1.23; 1.2; 1.28) | 0.91 |

Reading more explains little of the rise at 100M. `margin_per_lane` is usable with 24% read, against 18% before, and `margin_share_by_region` with 28%, against 44%.

## Commands and SQL

The cluster is `ballpark cluster up --dir DIR --workers 3 --layout fixed`. DuckDB writes the files:

```sql
COPY (SELECT i id, i // 4 k, hash(i) % 9999 / 8 x, md5(i::TEXT) s, 'city ' || i % 97 u
      FROM range(3000000) r(i)) TO 't.csv'  -- also t.parquet, and both with 5 rows
```

`ballpark load TABLE FILE` makes a new table each time, with no shard key. The queries use three tables loaded from Parquet. Each is sent to `POST /v1/query`
on a new connection and read until exact. A run's figure is the median of nine tries at 5 rows and three at 3M; the 500 tiny queries go one after another, once.
A short checksum of each step's last answer was the same in all six runs.

```sql
SELECT SUM(x) FROM a WHERE id = 0;  -- tiny: 0 to 4 in turn
SELECT MAX(a.s), MAX(c.u) FROM a JOIN b ON a.id = b.id JOIN c ON c.id = b.k;
SELECT COUNT(*) FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.x > a.x);  -- exact-only: MAX(a.s)
```

| Wall milliseconds | Before | After | After / before |
|---|---|---|---|
| 500 tiny queries, 5 rows | 2,283 (2,486; 2,283; 1,978) | 3,017 (3,017; 2,157; 3,407) | 1.32 |
| 500 tiny queries, 3M rows | 2,619 (2,459; 2,619; 2,676) | 2,790 (2,790; 2,680; 3,661) | **1.07** |
| `load`, CSV, 5 rows | 57.2 (53.3; 57.3; 57.2) | 62.1 (62.1; 51.9; 65.3) | 1.09 |
| `load`, CSV, 3M rows | 1,290 (1,117; 1,290; 1,310) | 1,328 (1,328; 1,185; 1,609) | 1.03 |
| `load`, Parquet, 5 rows | 49.9 (49; 49.9; 55.5) | 60.5 (60.5; 53.1; 64.1) | 1.21 |
| `load`, Parquet, 3M rows | 817 (782; 848; 817) | 949 (949; 807; 957) | 1.16 |
| Exact-only join, 5 rows | 11.5 (12; 11.5; 11.4) | 13.9 (13.9; 12.9; 13.9) | **1.21** |
| Exact-only join, 3M rows | 211 (211; 223; 210) | 229 (229; 218; 278) | 1.09 |
| `EXISTS`, 5 rows | 5.8 (6.4; 5.6; 5.8) | 7.9 (7.9; 6.7; 8) | **1.36** |
| `EXISTS`, 3M rows | 499 (499; 500; 476) | 607 (537; 607; 623) | **1.22** |
| Exact-only `EXISTS`, 5 rows | 9.5 (10; 8.9; 9.5) | 12.1 (12.1; 8.7; 13.3) | 1.27 |
| Exact-only `EXISTS`, 3M rows | 184 (177; 186; 184) | 207 (207; 198; 222) | **1.12** |

## Not measured

- The intervals' widths and coverage, and the mix's wall time.
- More than 100 million events, other shard keys, `--layout auto`, many analysts, faults, etcd, several coordinators.
- The PostgreSQL protocol, INSERTs, `export`, windows, time zones, TPC-H, an idle cluster's cost, and memory.
