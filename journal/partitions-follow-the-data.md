# Partitions follow the data, and not the workers

**The problem.** The headline cost 3.5 times as much on 1,000 workers as on ten, and the aim was 1.5. Ten workers had 32 partitions, and a thousand had 256.

**The profile**, at 100 million events. One mean took 0.03 core-s on ten workers and 0.33 to 0.50 on a thousand, in one round: over a millisecond for each partition. Three quarters of it was
in the network's threads, spread over system calls, HTTP/2 and allocation in processes whose caches had gone cold. No function of ours had 4%. So even one visit to each of 256 partitions costs
more than the whole allowance of 0.28 core-s. And partitions of 390,000 rows are too small for bands of time, so the headline also read the rows outside its dates.

| Option | Core-s: ten workers, a thousand | |
|---|---|---|
| Twice as many partitions as workers, up to 256 | 0.56, 2.20 | As it was. |
| Cheaper visits | | Not built, for the reason above. |
| Rounds that draw some partitions | | Not built: see below. |
| **As many as the data fills** (`b25c9d2`) | 0.55, 0.85; in another run 0.55, 0.83 | **1.55x**, and 1.35x without what 1,000 idle processes use meanwhile. |

**Why partitions are not drawn.** An interval is narrow only because a unit of class `h` is read with the chance `2ʰp`, and no unit can have a greater chance than its partition. So a
partition could be skipped only as rarely as its largest outlier may be. Larkspur's charters cost 200 times the usual and lie in every partition, as do its hot keys. Drawing would serve counts and columns
with no outliers, and would need the coordinator to know each partition's largest class, which only workers do. It would become worth building if outliers were stored apart, in a few partitions of their own.

**What was chosen.** A cluster begins with 32 partitions, and [splits them](growing-the-partitions.md) when a table has 16 million rows or 1 GiB in each, until they are twice the workers. A visit costs as much as
reading 100,000 rows, so a sample of a few percent of such a partition outweighs its visits. One thread reads it all in about a third of a second.

**This is not a cheaper visit.** It is the same data in fewer places: only 64 of the 1,000 workers held any. With the partitions fixed at 256 the cost is as before, and once the data fills a large cluster,
a round visits every partition as it always did. It also sets the two aims against each other, since on a large cluster ten times the data now brings more visits. Where analysts are many and the data small,
`ballpark grow` spreads the load.

## Ten times the data

The aim was 1.3x. `make bench-rows` at `f48cbe4`, in core-seconds on a very busy host:

| | 100 million | 1 billion | | After a small load, at 1 billion |
|---|---|---|---|---|
| One mean | 0.053 | 0.038 | flat (1.4x in another run) | 0.15 |
| Revenue by month | 0.49 | 0.86 | 1.7x (1.5x) | 0.95 |
| The headline | 0.58 | 3.33 | **5.7x** | 4.83 |

**Missed.** The headline needs most of the smaller table's rows for its smallest lanes, so that table caps its cost: it reads 14 million rows there, and 34 million of the larger. That much is the sample's own, and should
level off beyond some billions, which we have not measured. The rest is that a row costs 80 ns in place of 30. We take that to be the hot keys and outliers, which are spread over ten times the pages, but have not shown it.

Two suspects were mended, and neither was the cause.

- **Every small load made every partition's design anew**: 0.5 core-s for one mean, 0.3 by month, and 1.6 for the headline. Small loads are now strata of their own, and their keys are weighed apart (`f48cbe4`). That leaves
  0.1, 0.1 and 1.5. The headline's is probably the index of the tariffs, which is still built again after each load into them. A query that groups by the shard key, or picks one, still has one design for all.
- **Each round looked at every outlier** to see whether it was due. Those that are single rows are now drawn by their rank. One mean of 100 million lognormal values, with no shard key, went from 15.1 ms to 12.4.

A third thing turned up. A small load was feared to repeat keys, so each table of unique keys doubled the bound until compaction. Its keys are now looked for, unless their range rules that out (`5a56047`).
