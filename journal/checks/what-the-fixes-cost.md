# What the fixes cost

Each `bug-*.md` says what its own fix cost. This is the sum, from `255d56e` to `57ee71b`.

**CPU.** The query mix at 20 million events, on one fixed layout, in three alternating runs on a machine that ran nothing else.
The figures say how many times less CPU than DuckDB's exact answer takes. The ranges overlap, so the loss of some 5% is not certain.

| | `255d56e` | `57ee71b` |
|---|---|---|
| To a usable answer | 5.6 (5.4 to 5.7) | 5.3 (5.1 to 5.5) |
| To the exact answer | 2.24 | 2.15 |

The same again, with events by their own key, from `255d56e` to `f2bff51`, which has all but the last few fixes. The ranges overlap again.

| | `255d56e` | `f2bff51` |
|---|---|---|
| To a usable answer | 5.5 (5.5 to 5.5) | 5.5 (5.5 to 5.7) |
| To the exact answer | 2.17 (2.00 to 2.23) | 2.07 (2.03 to 2.10) |

Timed roughly, on a busy machine: exact-only queries take 17% to 45% more CPU, and one that uses a windowed CTE twice took 9 times as much.

**The main job.** At `ddb7486`, 200 analysts had a p99 of 1.57 s at 400 million events by their own key, with a fixed layout and under faults. It had been 2.3 s at `b81041c`, on another host, so the two do not compare.

**Not measured.** Anything over 400 million events, and the loss of the sample order that queries shared.

**Estimates.** A reader gets none through a view that hides rows. A quotient whose divisor may change sign has no interval.

**Intervals.** From `255d56e` to `490106c`. Slack is how many times wider they are than 95% needs, with events sharded by their own key: 10 million of them on two workers, and 100 runs of each query.
The suites ran once and unseeded, and count an interval if it is within ±50% before the exact answer, so one that is near that may come and go.

| | `255d56e` | `490106c` |
|---|---|---|
| Slack of the headline's 20 largest lanes | 1.34, at ±1.32% | 1.35, at ±1.25% |
| Of its lanes 21 to 500 | 4.51 | 4.39 |
| Of the median query | 1.12 | 1.13 |
| TPC-H at scale 0.3, with an interval | 15 of 22 | 14: q16 had its first at 88% read |
| TPC-DS at scale 0.5 | 42 of 99 | 39: q52, q58 and q89 have estimates, but none so narrow |

Every cell of those Larkspur queries states an interval, before and after. At `490106c` TPC-DS q4 failed, where `255d56e` answered it. That is [mended](../bugs/a-cte-on-disk-changed-its-types.md).

The mix, on those events by their own key, in two alternating runs on a crowded host. Again the figures say how many times less CPU it takes than DuckDB.

| | `255d56e` | `437cddb` |
|---|---|---|
| To a usable answer | 1.9 and 1.6 | 2.0 and 2.1 |
| To the exact answer | 0.88 and 0.81 | 1.00 and 1.05 |

[The coverage table](coverage-at-437cddb.md) is of `437cddb`. Its nested cases were run again with the fixes of `d996e3c`, 100 times each, and none fell short.
With those fixes, at `3ffe6fc`, 14 queries of TPC-H and 40 of TPC-DS had an interval at those scales, and all 121 equalled DuckDB.

**Formats.** The catalog's is 14. Format 13 is read in place, and the earlier release cannot read 14. The node protocol is 11,
so an upgrade stops all nodes and starts them again. Resume tokens and console sessions from before it are refused.

**Availability, since `490106c`.** A new cluster must be founded with `--new-cluster`, and coordinators need the catalog's key. One of two hosts that has lost its catalog waits for both.
A copied or moved folder of `cluster up` must first be started whole, and `cluster restart` is refused while it would stop the answers. A PostgreSQL transaction that never commits loses the tables that it made.
The checksums on spills and large answers were not timed.

**Since `7220d6e`.** No format's number changed. `backup.json` and an entry of receipts each have a new field, which earlier releases pass over. An export is sealed, so this release's `export` needs a coordinator of this release.

- A view of an earlier release lends nothing closed until it is replaced, and a change of columns that would alter a view's meaning is refused.
- One side of a join without an equality must fit in memory. A `*` of one table has at most 2,500 columns.
- A picked row that shows no key has no interval, so its query runs to the exact answer.
- An exact-only query that has been among more than eight long ones keeps the lowest priority, and is up to seven times slower on cores that something else fills.
- After a shutdown of over an hour, rows expire later by as long, until the nodes have run for a day.
- Some input that was guessed at is refused: a file whose delimiter only its values suggest, a retention with no unit, and some divisors in SQLAlchemy.
- A query whose replies do not fit a coordinator's memory goes on without estimates. So does an aggregation that would copy a subquery which cannot be repeated.
- A RANGE of months over timestamps is worked out about four times, and `ILIKE` lowers both of its sides. Neither was timed.
- A PostgreSQL cancel is not passed between this release and an earlier one, and some rare forms of `SET` that were ignored are refused.
- Amounts such as `007.50` need `--type`. A load makes more listings of its store, and one that fails now fails the load.

**Since `5e9fd2e`.** No format's number changed. A view's text has a digest in a comment, and an earlier release's `sync` takes a lake's files that this one loaded for changed. None of this was timed.

- A query is refused after 1.3 s, where it waited for 3, if its coordinator has yet to confirm the catalog and a worker is silent.
- A cancelled statement that takes over 0.5 s to plan counts for no projection. No change can be resumed.
- A view stops lending if its names come to mean other columns, and a column that it takes by its place cannot be renamed.
- Newly refused: `IN` with a list for its parameter, a UUID as a parameter, a backslash in a text that is cast to bytes, a text that goes on in the next line, and a change by an unquoted name that a query reads otherwise.
- A load of files that are named like Iceberg's makes more listings.
