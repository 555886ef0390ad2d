# The targets, met and missed

Every target of the work since `6cc3c335`, with its latest figure. A model that wrote none of the engine compiled it from the records, and ran only what [the last check](the-last-check.md) lists.
*Not measured* means that no run has a figure for it. *This build* is `0e8b08cc`, which some small mends followed. Every other figure is of an earlier one, unless it names `1d9c1f0f`.
`cost`, `mix`, `explore`, `analysts`, `coverage` and `growth.py` are acceptance checks that are kept outside this repository.

## No known loss or wrong answer

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| The fixes that `6cc3c335` took back are in | Met | [One engine](../one-engine.md) |
| CH04, CH05 and CH08 are mended, each with a test | Met | [A token](../bugs/a-change-outlived-its-token.md), [tuples](../bugs/tuples-with-nulls-were-out-of-order.md), [a hot key](../bugs/a-full-join-paired-a-hot-key.md). CH06 and CH07 are open, and are refusals. |
| A stop under `HAVING` drops no large group | Met | [Undecided groups](../undecided-groups.md) |
| A retention is held at every long gap | Met | [330 of 330 comparisons with a model](trying-the-last-known-faults.md) |
| The console draws every row, dates an old answer, and saves the number of groups | Met | [Its tests, and one try](trying-the-last-known-faults.md) |
| A person can be shut out everywhere | Met | [`NOLOGIN`](../shutting-a-person-out.md) |
| Bugs and limits are listed apart | Met | [Known issues](../../docs/known-issues.md), [limits](../../docs/limits.md) |
| Somebody else has tried to break each fix | Met | [Four finds](trying-the-last-known-faults.md) |

## One engine

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| A quick profile, `make check` and `make quick` | Met | The Makefile |
| What earlier releases stored opens whole | Met | `test_upgrade.py`, formats 13 to 17 |
| It is on the main branch | Met | After the whole of `make test` |
| `make demo` ends exact | Met | [On the merge](the-promises-on-one-engine.md#runs-on-the-merge) |
| All the outside defects pass but CA42 | **Missed** | [641 of 646](the-last-check.md#runs) on this build. The other four look for words of plans or of the manual. |
| The outside checker of promises is clean on a new seed | **Missed** | [No violation of 28 rules](the-last-check.md#runs) on this build, but [seven of two rules](the-last-check.md#the-last-build) on `1d9c1f0f` with another seed. None is a loss or a wrong answer. |
| `coverage --faults` passes in both layouts | Met | [95.8% at the least](the-last-check.md#runs) on this build |
| `mix` at 100 million events: 27 times less CPU than DuckDB to usable | **Missed** | [26.2, 23.8 and 26.9 on 16 cores, and 23.0, 27.2 and 29.4 on 32](the-last-timings.md), on this build |
| The same: 10 to exact | Met in five runs of six | 10.9, 11.2 and 11.5, and 9.9, 10.2 and 13.0 |

## The main job at its real size

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| A small load costs by its rows | Met | [0.31 core-s on 32 workers and 0.54 on 128](../small-writes.md), from 11.3 |
| `growth.py` passes: no small write grows faster than the workers to the power 1.25 | **Missed** | [1.55 in bytes for a tariff, and 1.43 in CPU for two quotes](../small-writes.md) |
| Laying out grows no faster than the power 1.3 | Met | [0.99, once](the-first-growth-on-one-engine.md#targets) |
| A broadcast is priced by its readers | Met | [Joining by cell](../joining-by-cell.md). On 1,000 workers of `1d9c1f0f`, `price_against_market` [was exact in 5 to 13 s](a-thousand-workers-with-writes.md). |
| `overload` passes unchanged | **Missed** | [60% of its capacity in one window](the-last-check.md#runs), on this build |
| `overload_fixed` passes unchanged | **Missed** | [55% in one window, and a p99 of 3.71 s for 1.24](the-last-check.md#runs), on this build |
| `rush` passes unchanged | **Missed** | [A p99 of 9.1 s on six cores](the-last-check.md#runs), on this build |
| 128 workers with a feed | Met on free cores | On this build, [`many_workers` collapsed on a starved host, and then passed on 16 cores of its own](../where-the-time-goes.md). |
| They are calm within 30 s of a restart without side files | Met | [26 and 27 s](../a-cold-cluster.md#what-it-measured), on a lightly optimised build |
| The tail with two copies | Not measured | It was [16.9 s](results-up-to-2fd20bee.md), before partitions with one fast holder were copied. |
| 4 billion events on 40 machines: a p99 under 2 s | Met | [1.56 s](../../docs/performance.md#the-main-job) in one run of `1d9c1f0f`, after 44, 3.8, 33 and 2.14 s. |
| There, no row is lost when the power is cut | Met | None on `0e8b08cc`, with ten machines cut at once |
| There, all work stops within 2 s of a cancel | **Missed** | One slow worker of 40 used 0.12 cores. On `0e8b08cc` no node used over 0.05. |
| 40 billion events on 400 machines: a p99 under 5 s, and a bounded backlog | Met | [3.65 s over 3,218 queries, and a backlog of at most 15](../../docs/performance.md#the-main-job), in one run. The aim of 1 s is missed. |
| There, all work stops within 2 s of a cancel | **Missed** | 31 of 400 workers still used 0.10 to 0.45 cores. |
| 1,000 workers over 200 GB: a p99 under 5 s, and a bounded backlog | Met | [3.05 s over 3,217 queries, and a backlog of at most 6](a-thousand-workers-with-writes.md), in one run of `1d9c1f0f` |
| There, all work stops within 2 s of a cancel | **Missed** | Two workers used up to 0.13 cores, and the coordinators up to 0.29. |

## What an answer costs

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| `cost` at 400 million events: 500 times less CPU to usable | **Missed** | [92 to 111](the-final-figures.md#the-headline), from before the merge |
| The same: 40 to exact | **Missed** | [26.8](../a-page-at-a-time.md) |
| `mix` there: 200 to usable | **Missed** | [62](the-final-figures.md#the-mix), from before the merge |
| The same: 25 to exact | **Missed** | [20.8](../a-page-at-a-time.md) |
| One wide table with `--layout auto`: 15 to usable, and 4 to exact | Not measured | [6.0 and 2.96](the-final-figures.md#one-table-that-is-already-joined) before the merge, with a fixed layout |
| `explore` with corrections and faults: a p99 of 0.5 s, and 20 times less CPU | Not measured | [0.77 s and 8.5](the-final-figures.md#analysts-who-explore) before the merge |
| 2,000 analysts with faults: a p99 of 2 s | Not measured | |
| Strata by value pass the whole coverage table before they are the default | **Missed** | They were the default first. [The last whole table](the-check-at-b78bbde8.md#what-the-coverage-table-did-not-meet) met none. Their cases have since held in 60 runs each. |
| The 500 largest lanes within 5% for 0.25 core-s, at 200 million events | **Missed** | [0.57 to 0.70 at 100 million](../orders-by-value.md) |
| A usable headline at most 1.5 times dearer from 100 million to a billion events | Not measured | |
| A p99 under 5 s with the columns at four times the memory | Not measured | [Missed](beyond-memory.md) before the merge |
| A scan that keeps moments costs as a plain one | **Missed** | [1.2 to 1.4 core-s for 0.7 to 1.0](../the-way-to-exact.md), from 3.1 to 3.8 |
| The many-to-many join to exact: 20 core-s at 4 billion events, or 0.5 at 100 million | **Missed** | [1.0 at 100 million](../joining-by-cell.md) |
| Fixed costs and planning are halved | Not measured | [Two costs that were a third of planning are gone](../few-pages-of-each-segment.md). |
| No everyday query takes over twice DuckDB's CPU, or 10 ms | **Missed** | [The latest rows take 15 times, `MIN` and `MAX` 6, and a top 10 nearly 5](../everyday-queries.md). Only HTTP was timed. |

## The second question

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| 55 of 76 questions are usable with half the rows read, at 100 million events | Not measured | [25 were asked at 20 million](../second-questions.md#measured). It was 28 of 76. |
| None is refused | **Missed** | `LATERAL`, `MODE`, `TABLESAMPLE`, the `AVG` of an interval and a `PIVOT` without its values still are. |
| All equal DuckDB, and each is timed beside it | **Missed** | Those 25 do, and were. |
| Estimates for what is computed from each lane's mean | **Missed** in part | [Indexes and comparisons like for like have none where lanes are rare](../second-questions.md#what-still-has-none). |
| Estimates where whole shipments are the unit | Met | [The same entry](../second-questions.md#whole-shipments) |
| A stop at a width, or at a sign | Met | [0.8% to 6.2% read](../second-questions.md#measured) |
| Row policies and column grants that keep their estimates | **Missed** | Not built |
| A bid comes back as a workbook with its bounds | **Missed** | Not built. It comes back as CSV. |
| A share that is reserved for a group, a queue beyond `max_queries`, and ODBC | **Missed** | Not built |

## The only home of the data

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| Earlier versions, `RESTORE` and `UNDROP`, under load and kills | Met | [The scenario `versions`](the-check-at-b78bbde8.md#the-work-that-followed) |
| They are bounded under a day's feed | Met in a unit test | [A checkpoint of 0.74 MB](../earlier-versions.md#what-a-days-feed-costs). No cluster ran that feed. |
| A backup's place keeps its versions, may be a bucket, and survives a kill | Met | `test_backup_versions.py`, and [a backup that is paused](../backups-keep-their-versions.md#a-backup-that-is-paused) |
| A backup's time falls on 2, 4 and 8 workers | **Missed** | [9.1, 7.0 and 7.1 s](../backups-keep-their-versions.md#does-the-time-fall-with-the-workers) |
| A key for each machine | **Missed** | Not built: W29 |
| A feed from Kafka, and `sync` past a Delta `OPTIMIZE` without a key | **Missed** | Not built |
| A Debian package | **Missed** | Not built |

## The code, the manual and the tests

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| `make test` ends 20 minutes after its build | **Missed** | 27 minutes on this build, and [22 before](the-first-growth-on-one-engine.md) |
| `cluster` is six services | Met | [It has 350 lines left](../services.md). |
| No crate but `sql` has over 17,000 lines | Met | The largest is `execute`, with 16,700 in `src`, on this build. |
| No circle of imports has over five files | **Missed** | [Each service's files are one circle](../services.md#what-is-left). |
| The names are the field's | **Missed** | The same entry |
| A manual of about 20,000 words | **Missed** | 30,000 in `docs/`, from 56,300 |
| Joins are taken out of projections, if nothing needs them | Not measured | [It is still open](../a-cold-cluster.md#wrong-guesses). |
| The metastore is simulated from a seed | **Missed** | Not built |
| A newcomer follows a query and an `UPDATE` without doubling back | **Missed** | [Two readers did double back](a-walk-through-the-architecture.md). The mended text has had none. |

## The checks and the figures

| Target | Verdict | Figure, and where it is from |
|---|---|---|
| The promises are listed, and none is weaker | **Missed** | [The last check](the-last-check.md#where-the-promises-are-weaker) |
| The fault suite has what is new, with a planted lie for each rule | Met | `postings`, `seasons`, `sick_side_files`, `zones`, `by_value`, `versions`, and the feeds of `merges` |
| The failures of `overload` and `embedded` with seed 130363 are explained and mended | **Missed** in part | [The late cancels were the recorder's, and the focus is inferred to be](the-promises-on-one-engine.md#late-cancels-and-a-focus-that-was-not-kept). The p99 of 16 s did not come again, and is not explained. |
| The code for buckets is read against their documents | Not done | |
| `make faults` whole, on a new seed | **Missed** | [Nine of 53 scenarios were run](the-last-check.md#runs) on this build. Six pass, and `rush` and the two of overload miss their limits. |
| `make coverage` | Not measured | [100 runs of each case](coverage-at-b78bbde8.md), before the sampler last changed |
| TPC-H and TPC-DS equal DuckDB | Met | [22 and 99 at scale 1](the-last-check.md#runs), on this build. Two of TPC-DS ran out of time in small steps. |
| Loading is at most a fifth dearer than on `07c3d5eb` | Met | 21, 20 and 21 s on this build, for 28, 23 and 22 |
| TPC-H, likewise | **Missed** | 0.98, 1.00 and 1.02 of DuckDB's CPU on this build, for 0.78, 0.75 and 0.77: 30% dearer |
| Exact-only queries, likewise | Not measured | |
| It is timed against `6cc3c335` | Met | [The mix costs about half](the-last-timings.md) on this build. |
| And against `10e664c` | Met | [The mix costs 0.4 times as much to usable, and a third to exact](the-last-timings.md#against-the-first-version), with a fixed layout. One query costs twice as much to usable. |
| It is measured beside DuckDB and ClickHouse, on the tables and already joined | Met | [6.5 to 8.0 times less CPU than the best to usable, and 2.2 to 3.2 to exact](the-last-timings.md), on this build |
| The README is followed in a fresh clone, and the wheel installed from outside | Not measured | |
