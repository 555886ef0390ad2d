# The results up to `2fd20bee`

This was the page of results until `0e8b08cc` was measured. [The present one](../../docs/performance.md) has what has been measured since.

Each target, with its latest figure and the build that gave it. Several figures in a cell are one for each run. [The journal](.) has every run, the failed ones too.

**Every figure here was measured before the sampler last changed, and none has been measured since.** A table that is not [dealt](../../docs/layouts.md#dealt-tables) now has
[its units drawn apart](../../docs/estimator.md#1-the-design-design), which makes a usable answer dearer than these figures say.

| Word | Meaning |
|---|---|
| Usable | Every aggregate of the 20 largest groups is within ±1%, at 95% confidence. |
| The headline | The average margin on each lane over 18 months, a join of three tables: [the README's query](../../README.md#what-it-looks-like). |
| The mix | That and six others, one of them a many-to-many join. `ballpark analysts --list` prints them. |
| 200 analysts | Each thinks for 30 s between queries. Nine queries in ten are cancelled once usable, and the tenth runs on to exact. |
| p99 | Of the time from sending a query to its usable answer. An error counts as infinite. It needs 3,000 queries. |
| Times less CPU | The CPU time of DuckDB's exact answer, over that of all of Ballpark's nodes. DuckDB's varies from run to run, so core-seconds are the steadier figure. |

No answer is cached. The commands below begin with:

```sh
make build tools
export TMPDIR=/dev/shm PATH=$PWD/target/release:$PWD/.tools/bin:$PATH
```

## The main job

Two hundred analysts ask the mix of 4 billion events, 300 million quotes and 5 million tariffs, each table sharded by its own key. One copy takes 90 GB, and there are three.
Forty virtual machines of 2 cores and 8 GiB have the workers, so the data is 0.9 of their memory, side files included. Three more of 4 cores have the coordinators and the catalog.
Once a minute a machine loses its power, is paused or is cut off, and the two with the most data run ten times slower throughout. A load and a correction arrive every 5 s.
[The commands](../../docs/separate-machines.md#a-trial).

| | Target | Measured | Build | Verdict |
|---|---|---|---|---|
| p99 of the mix, under faults | 5 s; the aim is 2 s | 3.8 s over 3,258 queries, with no error. The median was 0.26 s, and the p99 after the first minute 1.0 s. | `b78bbde8` | met; aim **missed** |
| p99 of the headline | 5 s | 4.1 s, in that run | `b78bbde8` | met |
| p99 of the mix, in [the next run](../where-the-time-goes.md#the-runs) | 5 s | 33 s over 3,186 queries. One run to exact held up all others for 40 s. | `2fd20bee` | **missed** |
| p99 of the mix, with two copies | 5 s | 16.9 s over 3,164 queries. A fault can leave a partition with only a slow holder. | `a7f2f318` | **missed** |
| Coverage of each query's intervals | 95% | 96.0% or more | `2fd20bee` | met |
| Exact answers and writes, also after power cuts | All right | All right | `2fd20bee` | met |
| Workers that are busy 2 s after a cancel | None | 5 of 40, four of them copying for stand-ins | `2fd20bee` | **missed** |
| Loading | | 155 s and 5,400 core-s | `2fd20bee` | |
| Laying out | Less than loading | 70 s and 2,700 core-s | `2fd20bee` | met |
| p99 on [1,000 workers, over 205 GB](the-three-sizes.md#a-thousand-workers-over-200-gb), with faults and writes | 5 s | 251 of 347 queries timed out, and the run was stopped. | `58ac2431` | **missed** |
| The same, without writes | 5 s | 1.47 s over 3,267 queries, and 0.72 s for the headline. Coverage was 95.3% or more. | `58ac2431` | met |
| The exact backlog in that run | Bounded | It grew to 17, and one query was not exact after 600 s. | `58ac2431` | **missed** |
| Nodes that are busy 2 s after a cancel there | None | No worker, but two coordinators of three, and then one, at 0.2 to 0.4 cores | `58ac2431` | **missed** |
| p99 of 40 billion events, on 400 machines | 5 s | Not reached. Loading took 698 s, and laying out would have taken about 20 minutes. | `e13b7271` | **missed** |

## Analysts who explore

Two hundred analysts ask ever new questions of 100 million wide events and their five joins, with faults. Four workers share 16 cores of an AMD EPYC with 32 cores and 128 GiB, and their files are in memory.
Each column is one run of 400 s and about 3,000 queries, after 120 s of warming. The two ran side by side, and [a feed](#corrections) beside both. [The record](the-final-figures.md#analysts-who-explore).

| | Target | No corrections | Two a second | Build | Verdict |
|---|---|---|---|---|---|
| p99 of ordinary questions, s | 1 | 0.66 | 0.77 | `d4bbb64d` | met |
| p99 of all questions, s | 5 | 0.90 | 0.83 | `d4bbb64d` | met |
| A correction's median, s | 0.2 | | 0.05 | `d4bbb64d` | met |
| Coverage of the large groups' intervals | 95% | 96.4% | 96.2% | `d4bbb64d` | met |
| A query's cost, core-s | | 0.43 | 0.58 | `d4bbb64d` | |
| Times less CPU | 15, or 12 with corrections | 11.2 | 8.5 | `d4bbb64d` | **missed** |

That data's generator and its driver are not in this repository. The nearest run here explores the narrower sample data:

```sh
eval "$(ballpark cluster up --dir $TMPDIR/cluster --workers 4 2>&1 | grep export)"
ballpark generate --events 100e6
ballpark analysts --exploring --faults $TMPDIR/cluster
```

## One query at a time

The headline, on 400 million events that are sharded by their own key, once `--layout auto` has settled. Six workers with two copies had that machine to themselves, in turn with an earlier release.
The mix ran once, on half of its cores, beside another check. `make bench` measures the same on tables that are sharded by their join key.

| | Target | Measured | Build | That release, `c173364` | Verdict |
|---|---|---|---|---|---|
| To usable, core-s | 0.15 | 0.54, 0.67, 0.58 | `d4bbb64d` | 0.47, 0.60, 0.51 | **missed** |
| To usable, times less CPU | 300 | 109, 92, 111 | `d4bbb64d` | 102, 111, 123 | **missed** |
| To exact, core-s | 1.1 | 3.3, 3.1, 3.4 | `d4bbb64d` | 4.1, 5.1, 4.9 | **missed** |
| To exact, times less CPU | 40 | 19, 20, 19 | `d4bbb64d` | 12, 13, 13 | **missed** |
| Laying out, core-s | Less than loading | 69, 102, 90 | `d4bbb64d` | 1,231, 1,799, 1,751 | met |
| The mix to usable, times less CPU | 150 | 62 | `d4bbb64d` | | **missed** |
| The mix to exact, times less CPU | 20 | 13 | `d4bbb64d` | | **missed** |

The first version ran in turn with a later build in the same way, on 100 million events that are sharded by their join key, with a fixed layout:

| Core-s | `3968c129` | The first version, `10e664c` |
|---|---|---|
| The headline to usable | 0.60, 0.63, 0.61 | 1.75, 1.79, 1.87 |
| To exact | 1.06, 1.18, 1.07 | 1.60, 2.38, 1.85 |
| Loading | 138, 139, 129 | 151, 112, 118 |

## Beside DuckDB and ClickHouse

Both spend most of their CPU on the joins, so the hardest comparison gives them a table that is already joined, while Ballpark has the tables and `--layout auto`.
Neither that joining nor Ballpark's laying out is charged. DuckDB 2.0 and ClickHouse (chdb 4.6) had 16 cores and their own storage, and were not tuned. [The record](the-final-figures.md#beside-duckdb-and-clickhouse).
`scripts/clickhouse.py` runs the headline on the tables.

| Core-s for a query | The headline, in the three runs above | Twelve exploring questions of 100 million events |
|---|---|---|
| DuckDB on the tables | 52, 63, 65 | 4.1, 4.1, 3.8 |
| ClickHouse on the tables | Within 4% of DuckDB, on another host | 4.7, 4.7, 4.5 |
| DuckDB, already joined | 9.5, 7.5, 8.2 | 1.16, 1.15, 1.05 |
| ClickHouse, already joined | 10.5, 8.4, 8.4 | 1.45, 1.41, 1.31 |
| **Times less than each query's best, to usable** | **18, 11, 14** | **3.1**, in one run |
| **To exact** | **2.9, 2.4, 2.4** | **1.3** |
| Build | `d4bbb64d` | `3968c129` |

## One table that is already joined

Here Ballpark has no join to make either. These are 25 varied questions, of 1 to 184,000 groups, on one table of 99 million rows and 30 columns, beside DuckDB 2.0. ClickHouse takes a quarter more than DuckDB.
Four workers with two copies had 16 cores, beside another check. It is one run. The data's generator is not in this repository.

| | Target | Measured | Build | Verdict |
|---|---|---|---|---|
| To usable, times less CPU | 10 | 6.0 | `d4bbb64d` | **missed** |
| To exact, times less CPU | 2 | 2.96 | `d4bbb64d` | met |
| The dearest exact answer, over DuckDB's | 1.2 | 1.5 for the smallest, at 0.06 core-s. The others are under 1. | `d4bbb64d` | **missed** by one |
| Exact percentiles and distinct counts, over DuckDB's ([20 million events, some with joins](../values-in-the-first-pass.md#what-each-change-gains)) | 1 | 0.3 to 0.6, but 1.1 to 1.3 for customers by lane | `4b8870aa` | **missed** by one |

## TPC-H, and queries with no estimates

Each kind had four workers on 16 cores of such a machine, side by side, in turn with an earlier release. The drivers are not in this repository, but `make test` checks TPC-H's answers at a small scale.

| | Target | Measured | Build | That release, `c173364` | Verdict |
|---|---|---|---|---|---|
| TPC-H at scale 10: answers that equal DuckDB's | 22 | 22 | `fa0ce80f` | 22 | met |
| Those with an interval before the exact answer | 16 | 14 | `fa0ce80f` | 14 | **missed** |
| All of them to exact, core-s | At most a fifth dearer | 38.6, 42.8, 35.9 | `fa0ce80f` | 48.2, 47.5, 45.8 | met |
| The same, over DuckDB's | 1 | 0.88, 0.86, 0.90 | `fa0ce80f` | 1.03, 1.00, 0.95 | met |
| Query 9 by itself, core-s | | 1.5, [once, on another host](the-check-of-48092438.md#the-rest) | `48092438` | 3.2, 3.3, 3.9 | |
| Eleven exact-only queries on 100 million events, core-s | At most a fifth dearer | 42.4, 45.7, 43.9 | `fa0ce80f` | 49.0, 49.7, 51.6 | met |
| Loading one copy of those events, core-s | At most a fifth dearer | 129, 129, 130 | `fa0ce80f` | 150, 133, 133 | met |

## Corrections

`make bench-corrections`. Four workers with three copies shared such a machine and its disk. Times are medians. The feed ran once, beside [the analysts who explore](#analysts-who-explore).

| | Target, at 100 million events | Measured | Build | Verdict |
|---|---|---|---|---|
| `UPDATE` of one row by key | 50 ms | 26 ms, and 88 beside two large loads | `d4bbb64d` | met on a quiet host |
| What all nodes write for it | 1 MiB | 70 KiB | `d4bbb64d` | met |
| `UPDATE` of 1,000 scattered rows | 500 ms | 64 ms, and 158 beside those loads | `d4bbb64d` | met |
| Those two at a billion events | At most twice as dear | 1.3 and 1.2 times, with one copy at both sizes | `3968c129` | met with one copy |
| A feed of 20,000 upserts a second | Ten minutes, with the disk bounded | 0.17 s a batch, and the disks level at 1.15 times their start | `d4bbb64d` | met |
| Two queries after that feed | At most 1.5 times dearer | 1.71 and 1.36 times | `d4bbb64d` | **missed** by one |

## Bursts

`make bench-bursts`, once, on five cores of a busy host. One user sends 500 queries at once, and then 2,000. [The record](../bursts.md).

| | Target | Measured | Build | Verdict |
|---|---|---|---|---|
| Another user's p99 | 5 s | 1.1, 1.1 s | `009ba0ee` | met |
| That user's queries, and writes, that are refused | None | None | `009ba0ee` | met |

## Not measured on this engine

The last result of each is from before joins were read as columns.

| Target | Command | The last result |
|---|---|---|
| The mix at 400 million events, sharded in the three other ways: 150 and 20 times less CPU | `make bench`, for one layout | [Missed](results-up-to-73ddae8f.md#on-any-layout) |
| 2,000 analysts at 400 million events on 32 cores: a p99 of 2 s | `ballpark analysts --analysts 2000` | Never run |
| A usable headline at most 1.5 times dearer from 1 to 4 billion events | `make bench-rows`, for smaller sizes | [Missed at those](results-up-to-73ddae8f.md#ten-times-the-data) |
| 1,000 workers on one host: right answers, a cancel within 2 s, and little more CPU | `make bench-workers` | [Met, but for the CPU and idle memory](results-up-to-73ddae8f.md#a-thousand-workers-on-one-host) |
| A p99 of 5 s with data four times the memory | `make bench-cold`, and the trial's `confine` | [Missed](beyond-memory.md). [The disks allow 1.4 times](../../docs/disks.md#what-the-disks-can-bear). |
| A load every second for an hour: queries at most 1.5 times dearer | `make bench-trickle` | [Met](../compaction.md) |
| A load every 10 s: the p99 and the widths at most 1.5 times as large | `make bench-arrivals` | [Met with `--layout auto`](results-up-to-73ddae8f.md#on-any-layout) |
| An aligned join moves under 0.1% of what it reads. Key filters pass under 2% of absent keys. A hot key gives no worker twice the mean. | `make bench-joins` | [Met](what-joins-moved.md) |
| A join in which 1% of rows have a partner moves under 5% of a plain shuffle | `make bench-joins` | [Missed in one case of two](what-joins-moved.md#1-of-events-have-a-partner), so the command fails |
| TPC-DS at scale 10 equals DuckDB, for 1.5 times its CPU | None in this repository | [Met](../nested-queries.md#measured) |
| The headline beside Spark | `scripts/spark.py` | [Cheaper](results-up-to-73ddae8f.md#spark) |
