# The journal

One file for each design decision: the problem, the options with their numbers, and why one was chosen. An entry is true
of the day on which it was written. [The manual](../docs) says what holds today.

- [bugs/](bugs) has one file for each cause of a bug. Those named `in-*.md` list the early bugs of one part.
- [checks/](checks) has the records of checks and of large runs.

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
- [What exact percentiles and distinct counts cost](percentiles-and-distinct-counts.md)
- [Estimating queries that go on from their groups](nested-queries.md)
- [Reading less: strata that a query makes for itself](focus.md)
- [A partner's fraction in a focused query](counting-partners.md)
- [What a focused round pays for searching](the-cost-of-searching.md)
- [Sizing the first round by the question](sizing-the-first-round.md)

## Storage

- [Segments are not Parquet](segment-format.md)
- [Decoding less](decoding-less.md)
- [One format for column ids, side files and masks](one-new-format.md)
- [A cheaper row](a-cheaper-row.md)
- [Reading from disks](reading-from-disks.md)
- [Compaction](compaction.md)
- [Removing files safely](removing-files-safely.md)
- [A full disk](a-full-disk.md)

## Planning and SQL

- [Planning: DataFusion's front end, and our own join graph](planning.md)
- [Measuring filters before a plan is settled](measuring-before-planning.md)
- [SQL as analysts and their tools write it](analysts-sql.md)
- [What DataFusion answers otherwise](what-datafusion-answers-otherwise.md)
- [What the optimiser gets wrong](what-the-optimiser-gets-wrong.md)
- [The rules that are trusted](the-rules-that-are-trusted.md)

## Joins and projections

- [Perfect hash joins](perfect-hash-joins.md)
- [Getting a lookup table to every worker](fetching-a-lookup.md)
- [A lookup table too large to cache](a-lookup-too-large-to-cache.md)
- [A lookup that outlives a change to its table](editions.md)
- [Replies say what they rest on](replies-say-what-they-rest-on.md)
- [The shuffled ripple join](shuffled-ripple.md). *Its protocol is superseded by [the second design](shuffle-second-design.md).*
- [The shuffle, rebuilt](shuffle-second-design.md)
- [Key filters between two samples](filters-between-two-samples.md)
- [Projections](projections.md)
- [Joining a projection by lookups](joining-a-projection-by-lookups.md)
- [A layout that holds still under load](a-steady-layout.md)

## Queries with no estimates

- [Running what cannot be estimated](exact-only.md)
- [Planning exact-only queries from statistics](planning-exact-queries.md)
- [An exact-only query's work across a loss, and answers of any size](exact-work-across-a-loss.md)

## Scheduling and overload

- [What carries a round's tasks](transport.md)
- [Scheduling: when to hedge, and who goes first](scheduling.md)
- [Fairness between users](fairness.md)
- [Admission control](admission-control.md)
- [Small rounds, and the backlog after an outage](small-rounds-and-backlogs.md)
- [A resumed query keeps its priority](resuming-in-the-background.md)
- [The first line, in a burst](the-first-line.md)
- [The p99 after an overload](the-p99-after-an-overload.md)
- [Where the slowest queries wait while machines fail](the-tail-under-faults.md)
- [Queries that want all the memory](greedy-queries.md)
- [An idle node gives its memory back](idle-memory.md)
- [The worker that woke after a cancel](purging-memory.md)

## Scale

- [Partitions follow the data, and not the workers](partitions-follow-the-data.md)
- [Growing the number of partitions](growing-the-partitions.md)
- [What a query costs on a thousand workers](a-thousand-workers.md)
- [Keeping a thousand workers answering](rounds-on-a-thousand-workers.md)
- [A catalog of production's size](a-catalog-of-productions-size.md)
- [The collapse at sixteen billion](the-collapse.md)

## The catalog, and failures

- [The catalog is a log, and its reads go through Raft](catalog-as-a-log.md)
- [A catalog member's disk is never trusted on its own word](catalog-members.md)
- [Mirroring the catalog on the workers](mirroring-the-catalog.md)
- [A bounded quorum for the catalog's mirrors](a-bounded-quorum-for-the-catalog.md)
- [Sixty-four loaders fill the catalog](a-full-catalog.md)
- [Placement is kept in the catalog, not hashed](placement.md)
- [Telling a cut from an outage](cut-off-or-outage.md)
- [No wall clock is trusted](steady-clocks.md)

## Loading and correcting

- [Loading through a spool](loading-through-a-spool.md)
- [Loading from object stores](loading-from-object-stores.md)
- [Telling a table's files from plain ones, and which version of an Iceberg table is current](telling-a-tables-files.md)
- [Loads that were acknowledged, and were not what was given](loads-that-differ-from-their-files.md)
- [Correcting rows by rewriting segments](correcting-by-rewriting.md)

## Clients and access

- [One port, and who holds each conversation](one-port-and-one-gateway.md)
- [Who holds a connection, and for how long](stopping-and-strangers.md)
- [Serving PostgreSQL's clients](postgres-clients.md)
- [Grants, sign-in and the history of queries](grants-and-history.md)
- [An embedded cluster, and files in SQL](an-embedded-cluster.md)
- [The console's time left](time-left.md)

## Testing

- [Tests judge the engine from outside, and are shown to bite](judging-from-outside.md)
- [The fault suite](fault-suite.md)
- [A shorter `make test`](a-shorter-make-test.md)
- [The work that is kept aside](the-work-that-is-kept-aside.md)
