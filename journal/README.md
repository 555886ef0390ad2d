# The journal

One file for each design decision: the problem, the options with their numbers, and why one was chosen. An entry is true
of the day on which it was written. [The manual](../README.md#the-manual) says what holds today. Some entries end with *The rules in force*, which has
the thresholds and mechanisms that the manual leaves out.

The work between `6cc3c335` and `0e8b08cc`, and some of the growth work before it, survives only as its result. [The commits that entries cite from then](chance-failures.md#what-it-cost) are not in this history.

- [Where the time goes](where-the-time-goes.md) has the main job's phases and requests beside the hardware's limits, on 400 machines and on 40.
- [Tests that fail by chance](chance-failures.md) has the kinds that were found, and what found them.
- [bugs/](bugs) has one file for each cause of a bug. Those named `in-*.md` list the early bugs of one part.
- [checks/](checks) has the records of checks and of large runs, among them [the promises on one engine](checks/the-promises-on-one-engine.md) and [after its growth](checks/the-check-at-b78bbde8.md), [the last check](checks/the-last-check.md), [the fixes at the limits](checks/the-fixes-at-the-limits.md), [forty machines under faults](checks/forty-machines-under-faults.md), [the targets](checks/the-targets.md), [the last timings](checks/the-last-timings.md), [the final figures](checks/the-final-figures.md), [earlier results](checks/results-up-to-73ddae8f.md), [a thousand workers with writes](checks/a-thousand-workers-with-writes.md), [the three sizes of the main job](checks/the-three-sizes.md) and [the earlier runs on separate machines](checks/runs-on-separate-machines.md) up to `a7f2f318`.

## One engine

- [One engine, from two forks](one-engine.md)
- [The catalog, storage, backups and the command line](one-engine/catalog-and-backups.md)
- [Transactions, writers and undo](one-engine/transactions.md)
- [Retention and undo](one-engine/retention.md)
- [Loads, copies and upkeep](one-engine/loads-and-copies.md)
- [The sampler](one-engine/sampler.md)
- [SQL and protocols](one-engine/sql-and-protocols.md)
- [Files, lakes, feeds and the console](one-engine/files.md)

## Sampling and intervals

- [Partitions are the strata, and slices are drawn in pairs](sampling-in-pairs.md)
- [One rule for intervals](one-rule-for-intervals.md)
- [What a segment names as hot or extreme](finding-hot-keys-and-extremes.md)
- [Hot keys and extreme values are set aside when a query runs, not on disk](setting-aside-without-moving.md)
- [The largest key](the-largest-key.md). *Its allowances are superseded by [one rule for intervals](one-rule-for-intervals.md).*
- [A join can make extreme values that no load could list](heavy-join-keys.md). *Its allowances are superseded by [one rule for intervals](one-rule-for-intervals.md).*
- [Breaking the intervals](breaking-the-intervals.md). *Its fixes are superseded by [one rule for intervals](one-rule-for-intervals.md).*
- [Strangers: allowing for rows that the sample has not met](strangers.md). *Superseded by [one rule for intervals](one-rule-for-intervals.md).*
- [Closing the blind spots](closing-the-blind-spots.md). *Superseded by [one rule for intervals](one-rule-for-intervals.md).*
- [Winning the rows back](winning-the-rows-back.md). *Its allowances are superseded by [one rule for intervals](one-rule-for-intervals.md).*
- [Misleading the rule](misleading-the-rule.md)
- [Percentiles: a histogram, with a variance from bundles of pairs](percentiles.md)
- [What exact percentiles and distinct counts cost](percentiles-and-distinct-counts.md). *Where the values fit in memory it is superseded by [the next](values-in-the-first-pass.md).*
- [Keeping each group's values in the first pass](values-in-the-first-pass.md)
- [Estimating queries that go on from their groups](nested-queries.md)
- [Estimates for an analyst's second questions](second-questions.md)
- [Stopping at a sign or a width](stopping-at-a-sign-or-a-width.md)
- [Reading less: strata that a query makes for itself](focus.md)
- [A partner's fraction in a focused query](counting-partners.md)
- [What a focused round pays for searching](the-cost-of-searching.md)
- [Sizing the first round by the question](sizing-the-first-round.md). *Superseded by [runs and strides](runs-and-strides.md).*
- [Bounding a quotient by its own values](bounding-quotients.md)
- [Where the CPU to usable goes, and focusing by periods](focusing-by-periods.md)
- [Provisional columns, and stopping for most groups](provisional-columns.md)
- [A stop waits for the groups that may yet pass](undecided-groups.md)
- [One rule for stops](one-rule-for-stops.md)

## Storage

- [Segments are not Parquet](segment-format.md)
- [Decoding less](decoding-less.md)
- [One format for column ids, side files and masks](one-new-format.md)
- [Columns come and go without a rewrite](column-maps.md)
- [Skipping segments by value](skipping-by-value.md)
- [A cheaper row](a-cheaper-row.md)
- [The loop: buffers, pages, formulas and groups](the-loop.md)
- [The way to exact: two cliffs, the cold start and the loop](the-way-to-exact.md)
- [A page at a time: the fused loop, and what corrections cost a scan](a-page-at-a-time.md)
- [Sums by cell, in a plain scan](sums-by-cell.md)
- [Excerpts: copies of outliers, and of the rows of busy values](excerpts.md)
- [Few pages of each segment: what a usable answer costs among billions of rows](few-pages-of-each-segment.md)
- [Orders by value, and the strata that are to follow](orders-by-value.md)
- [Runs and strides: a small first round that is not read in vain](runs-and-strides.md)
- [Reading from disks](reading-from-disks.md)
- [Compaction](compaction.md)
- [Masks: versions that the catalog can add up, and compaction under writers](masks.md)
- [Removing files safely](removing-files-safely.md)
- [A full disk](a-full-disk.md)

## Planning and SQL

- [Planning: DataFusion's front end, and our own join graph](planning.md)
- [Measuring filters before a plan is settled](measuring-before-planning.md)
- [SQL as analysts and their tools write it](analysts-sql.md)
- [SQL for pricing: ASOF JOIN, first rows and calendars](pricing-sql.md)
- [What DataFusion answers otherwise](what-datafusion-answers-otherwise.md)
- [What the optimiser gets wrong](what-the-optimiser-gets-wrong.md)
- [The rules that are trusted](the-rules-that-are-trusted.md)

## Joins and projections

- [Planning a many-to-one join as columns](planning-joined-columns.md)
- [Partners as arrays by slot](partners-by-slot.md)
- [Keeping a partner's codes by row](codes-by-row.md)
- [Perfect hash joins](perfect-hash-joins.md). *For most joins on a unique key it is superseded by [joined columns](planning-joined-columns.md).*
- [Getting a lookup table to every worker](fetching-a-lookup.md)
- [A lookup table too large to cache](a-lookup-too-large-to-cache.md). *Its index lookup is superseded by [joined columns](planning-joined-columns.md) and [side files](side-files.md).*
- [A lookup that outlives a change to its table](editions.md)
- [Replies say what they rest on](replies-say-what-they-rest-on.md)
- [The shuffled ripple join](shuffled-ripple.md). *Its protocol is superseded by [the second design](shuffle-second-design.md).*
- [The shuffle, rebuilt](shuffle-second-design.md). *Its first rounds are superseded by [a shuffle with no search](a-shuffle-with-no-search.md).*
- [A many-to-many join whose cost does not follow the table](a-shuffle-with-no-search.md)
- [The many-to-many join at scale: portions, cells and a plain scan](joining-by-cell.md)
- [Key filters between two samples](filters-between-two-samples.md)
- [Projections](projections.md). *For most joins it is superseded by [joined columns](planning-joined-columns.md), [side files](side-files.md) and [dealing](dealing-segments.md).*
- [Side files, for partners that fit no worker](side-files.md)
- [Laying out by one shuffle](laying-out-by-one-shuffle.md)
- [A cold cluster, and a layout that changes under load](a-cold-cluster.md)
- [Dealing each segment, in place of a dealt copy](dealing-segments.md)
- [Joining a projection by lookups](joining-a-projection-by-lookups.md). *For most joins it is superseded by [side files](side-files.md).*
- [A layout that holds still under load](a-steady-layout.md)

## Queries with no estimates

- [Running what cannot be estimated](exact-only.md)
- [Planning exact-only queries from statistics](planning-exact-queries.md)
- [An exact-only query's work across a loss, and answers of any size](exact-work-across-a-loss.md)
- [Everyday queries](everyday-queries.md)
- [A GROUP BY spills by hash](groups-by-hash.md)
- [Pairs that are only counted](pairs-that-are-only-counted.md)

## Scheduling and overload

- [What carries a round's tasks](transport.md)
- [Scheduling: when to hedge, and who goes first](scheduling.md)
- [Fairness between users](fairness.md)
- [Admission control](admission-control.md). *Its rule for whom to refuse is superseded by [bursts](bursts.md).*
- [Bursts: admitting what can be served, user by user](bursts.md)
- [Small rounds, and the backlog after an outage](small-rounds-and-backlogs.md)
- [A resumed query keeps its priority](resuming-in-the-background.md)
- [The first line, in a burst](the-first-line.md)
- [The p99 after an overload](the-p99-after-an-overload.md)
- [One budget for lateness](one-budget-for-lateness.md)
- [The first minute of a slow machine](the-first-minute-of-a-slow-machine.md)
- [Warming the other holders](warming-the-other-holders.md)
- [Where the slowest queries wait while machines fail](the-tail-under-faults.md)
- [Queries that want all the memory](greedy-queries.md)
- [An idle node gives its memory back](idle-memory.md)
- [The worker that woke after a cancel](purging-memory.md)
- [One governor for a worker's background work](one-governor.md)
- [One judge of peers](one-judge-of-peers.md)

## Scale

- [Partitions follow the data, and not the workers](partitions-follow-the-data.md)
- [Growing the number of partitions](growing-the-partitions.md)
- [What a query costs on a thousand workers](a-thousand-workers.md)
- [Keeping a thousand workers answering](rounds-on-a-thousand-workers.md). *Its merge tree and throttle are superseded by [the next](one-visit-to-each-worker.md).*
- [One visit to each worker](one-visit-to-each-worker.md)
- [A stand-in for slow holders](stand-ins.md)
- [What grows with the cluster](what-grows-with-the-cluster.md)
- [Small writes that cost by their rows](small-writes.md)
- [A catalog of production's size](a-catalog-of-productions-size.md)
- [The collapse at sixteen billion](the-collapse.md)

## The catalog, and failures

- [The catalog is a log, and its reads go through Raft](catalog-as-a-log.md)
- [A catalog member's disk is never trusted on its own word](catalog-members.md)
- [Mirroring the catalog on the workers](mirroring-the-catalog.md). *On five hosts or more, its quorums are superseded by [a bounded one](a-bounded-quorum-for-the-catalog.md).*
- [A bounded quorum for the catalog's mirrors](a-bounded-quorum-for-the-catalog.md)
- [Sixty-four loaders fill the catalog](a-full-catalog.md)
- [Placement is kept in the catalog, not hashed](placement.md)
- [Zones, and repair that grows with the cluster](zones.md)
- [Going on without lost rows](lost-rows.md)
- [Earlier versions of a table are deltas in the catalog](earlier-versions.md)
- [A backup's place keeps its versions, and may be a bucket](backups-keep-their-versions.md)
- [The catalog within etcd's quota](the-catalog-within-its-quota.md)
- [Telling a cut from an outage](cut-off-or-outage.md)
- [No wall clock is trusted](steady-clocks.md)
- [Detours: a worker's broken link goes through a coordinator](detours.md)
- [The catalog's history holds few of its snapshots](a-history-in-little-memory.md)

## Loading and correcting

- [Changes by key, with no index and no lock](changes-by-key.md)
- [Holding a retention at every long gap](holding-a-retention-at-every-gap.md)
- [Loading through a spool](loading-through-a-spool.md)
- [Loading from object stores](loading-from-object-stores.md)
- [A load that waits for nobody](a-load-that-waits-for-nobody.md)
- [Telling a table's files from plain ones, and which version of an Iceberg table is current](telling-a-tables-files.md)
- [Loads that were acknowledged, and were not what was given](loads-that-differ-from-their-files.md)
- [Correcting rows by rewriting segments](correcting-by-rewriting.md). *Superseded by [masks](correcting-by-masks.md), but for corrections of most of a segment.*
- [Finding the rows of a correction, and committing it among other writers](correcting-by-masks.md)
- [What a small correction costs](what-a-small-correction-costs.md)
- [The syncs before an acknowledgment](syncs-before-an-acknowledgment.md)
- [One way to commit a user's change](one-way-to-commit.md)
- [Deleted keys belong to their table](deleted-keys-belong-to-their-table.md)
- [What taking back does with each part of a table](the-parts-of-a-table.md)
- [A version has the time that most machines showed](the-time-of-a-version.md)
- [One rule lets a writer's second attempt in](one-rule-for-second-attempts.md)

## Clients and access

- [One port, and who holds each conversation](one-port-and-one-gateway.md)
- [Who holds a connection, and for how long](stopping-and-strangers.md)
- [Serving PostgreSQL's clients](postgres-clients.md)
- [Grants, sign-in and the history of queries](grants-and-history.md)
- [What a query cost, by step and by node](what-a-query-cost.md)
- [Shutting a person out](shutting-a-person-out.md)
- [An embedded cluster, and files in SQL](an-embedded-cluster.md)
- [No copy, renaming or restore gives rows a reader](no-new-readers.md)
- [Schemas, and tables of one's own](schemas.md)
- [The console's time left](time-left.md)

## Benchmarks

Each says more in its header, or under `--help`.

| Command | Measures | Reported in |
|---|---|---|
| `ballpark analysts` | The p99 to usable under 200 analysts, and whether the intervals were honest. With `--exploring` they seldom ask the same thing twice. | [the results](../docs/performance.md) |
| `tests/fleet/trial.py` | The same on [separate machines](../docs/separate-machines.md) | the same |
| `scripts/slow-down` | Nothing: it stands in for a slow machine, beside the analysts | the same |
| `make bench` | Loading, and each query, beside DuckDB | [the results](../docs/performance.md) |
| `scripts/measure` | That and the analysts, for any build | the same |
| `make bench-load`, `bench-trickle`, `bench-workers` | Loading from Parquet and CSV; a load every second; 1,000 workers on one host | the same |
| `scripts/clickhouse.py`, `scripts/spark.py` | The headline query in other engines, which you must `pip install` | the same |
| `make bench-segments` | The analysts on a catalog of 90,000 segments, with a coordinator killed | [the-collapse](the-collapse.md) |
| `make bench-arrivals` | The analysts' p99 and widths, while both big tables take a load every 10 s | [the results](checks/results-up-to-2fd20bee.md) |
| `make bench-by-value` | Questions about the busiest lanes, and about one, on a dealt table | [orders-by-value](orders-by-value.md) |
| `make bench-rows` | What ten times the data costs a usable answer, and what a small load does | [the results](checks/results-up-to-2fd20bee.md) |
| `make bench-scan` | The mix to exact on one worker that has the share and the partners of a large cluster's, calm and beside corrections. | [a-page-at-a-time](a-page-at-a-time.md) |
| `make bench-masks` | What deleted rows cost a query, and what steady updates leave behind | [masks](masks.md) |
| `make bench-catalog` | What a coordinator spends, and how soon it serves, with 60 TB of segments on 400 workers | [a-catalog-of-productions-size](a-catalog-of-productions-size.md) |
| `make bench-cold` | What one query reads from a cold disk, on narrow and wide rows | [reading-from-disks](reading-from-disks.md) |
| `make bench-corrections` | What an UPDATE, a DELETE and an INSERT cost, at two sizes of table | [the results](checks/results-up-to-2fd20bee.md#corrections) |
| `make bench-pricing` | The CPU of ASOF JOIN, `arg_max` and other pricing SQL, beside DuckDB | [pricing-sql](pricing-sql.md) |
| `make bench-questions` | Which of an analyst's further questions have intervals, where they stop, and their times beside DuckDB | [second-questions](second-questions.md) |
| `make bench-everyday` | The same for the latest rows, one row by its key, and the like | [everyday-queries](everyday-queries.md) |
| `make bench-limits` | Nothing: it holds the engine to the limits of speed in `tests/defects` | [the known issues](../docs/known-issues.md) |
| `make bench-feed` | How many upserts a second a feed gets in, and what one row by key costs | [changes-by-key](changes-by-key.md) |
| `make bench-fairness` | What one heavy user costs another | [fairness](fairness.md) |
| `make bench-bursts` | What one user's burst costs that user, another, and a writer | [bursts](bursts.md) |
| `make bench-rounds` | What a round costs besides its rows, on many workers and partitions | [one-visit-to-each-worker](one-visit-to-each-worker.md) |
| `make bench-warming` | What the loss of a partition's reader costs the next queries | [warming-the-other-holders](warming-the-other-holders.md) |
| `make bench-usable` | What a usable answer costs at 100 million events and at a billion | [few-pages-of-each-segment](few-pages-of-each-segment.md) |
| `make bench-import` | Loading from S3, with more and more workers | [loading-from-object-stores](loading-from-object-stores.md) |
| `make bench-joins` | What each shape of join moves | [checks/what-joins-moved](checks/what-joins-moved.md) |
| `make bench-lookup` | What it costs many workers to get one lookup table | [fetching-a-lookup](fetching-a-lookup.md) |
| `cargo run --release --example slices` | Building and reading segments, with no cluster | [segment-format](segment-format.md) |

## Testing

- [Tests judge the engine from outside, and are shown to bite](judging-from-outside.md)
- [The fault suite](fault-suite.md)
- [A shorter `make test`](a-shorter-make-test.md)
- [Chance failures in the defect tests, from A to L](checks/chance-failures-in-the-defect-tests-1.md)
- [Chance failures in the defect tests, from M on](checks/chance-failures-in-the-defect-tests-2.md)
- [Chance failures in the Rust and client tests](checks/chance-failures-in-the-rust-and-client-tests.md)
- [Taking `cluster` apart](services.md)
- [A shorter manual](a-shorter-manual.md)
- [The work that is kept aside](the-work-that-is-kept-aside.md)
