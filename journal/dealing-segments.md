# Dealing each segment, in place of a dealt copy

## The problem

A table that is sharded by a join key or a business key samples badly, so the cluster gave it a projection with no shard key. That copy had only the columns
asked for so far, was built again whole for one more, was emptied by any UPDATE, and made queries and loads wait. A query grouped by the business key did not use it at all.

## Options

| | |
|---|---|
| Keep the copy in the catalog, and mask it | Each correction must find its rows in the copy, by value or by a stored origin, before it commits. A compaction outdates origins, and a new column still needs the whole deal again. Not built. |
| **Deal within each segment** | Partitions are strata already, so rows need not leave theirs. The order is a function of the file's id, so masks and outliers map through it, and each column is a side file of its own. Chosen. |

Copies of a segment must name the same rows, so a worker without the file cannot fall back on the stored order. It gathers instead. The catalog has only a mark:
a projection with no columns. Tasks make the files themselves, eight rows for each that they would gather, so a cancel stops the work and no scheduler is needed. [A thread of each worker has since taken that over](a-cold-cluster.md#who-deals).

## Figures

Larkspur's mix at 10 million events, on four workers and four cores of a loaded machine. Each figure is the median of five askings in one run; the runs were not alternated.
The old build was fully optimised, and the new one only in its scanning crates. In core-seconds:

| Sharded by | Learning and laying out, old | New | Margin by lane, usable and exact, old | New |
|---|---|---|---|---|
| its own key | 7 | 6 | 0.18, 0.46 | 0.17, 0.40 |
| the join key | 29 | 12 | 0.17, 0.34 | 0.20, 0.39 |
| a business key | 25 | 12 | 0.78, 1.05 | 0.23, 0.43 |

Grouped by the business key it read 30% of the rows to be usable, against 24% by its own key. Each group lies in one partition there, and so has fewer degrees of freedom.
Dealt columns took 8 bytes a row for three columns, where the whole table took 13: a key is no longer stored once for its run.

A wrong guess: that a column which no filter decodes needs no file. `Rows::between` asked a derived column for its values even where the statistics decide, so
the time column was gathered in every segment.

## A large partner that is sharded otherwise

Sending each key to every partition, to be looked up in an index of each segment, costs a probe for each partition, so it was not built. The cluster copies the partner instead, with all its
columns and sharded by the key, and the side files are made from that copy. It takes in a load, but an UPDATE of the partner still has it built again. Its speed was not measured.

## Reading a segment at a time

Gathers were 56% of an exact margin by lane over 53 million events, since each frame had rows of every band of time. Rounds with no labels now go segment by segment.
In two alternated runs the gathers took 1.97 and 1.81 core-s a query before, and 1.76 and 1.33 after, on a machine whose caches were thrashed by other work.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Dealt tables

Rows that lie together may be alike, so a sample of the stored order must be [scattered](../docs/estimator.md#1-the-design-design), which costs several times the CPU of long ranges. A *dealt* table is sampled in a random order of each segment's rows, as if it had no shard key.
The cluster deals a table of a million rows or more whose samples are scattered, once five queries of any kind have sampled it. One that has a shard key and 32 million rows is dealt as soon as it is loaded, so that nothing is laid out twice. An admin can deal any:

```
> CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM shipment_events;
> EXPLAIN SELECT lane_id, AVG(revenue) FROM shipment_events e GROUP BY 1;
take e, dealt at random, from projection dealt
```

It is always `current`, and serves every column at once. No load, correction or change of columns waits for it or empties it.

| A column of a segment | Is read |
|---|---|
| Has a [side file](side-files.md#what-they-take) in the dealt order | As fast as the table's own columns. |
| Has none | By gathering the same rows from the segment, at several times the cost. A partner's column is gathered from its side file in the stored order, if it has one. |

One thread of each worker deals the segments that its tasks have gathered from, and [a cancel stops it](side-files.md#what-they-take) as it does laying out. A round deals a segment itself only if it reads an eighth of it, or for 65,536 rows in all.

The sample and the answer are the same either way. A query that needs whole keys, such as one that aggregates by the shard key first, reads the stored order.
Rows stay in their partitions, so a key that fills one partition keeps its holders busier than the rest. If side files have spent the budget, the segments that lack them stay dear. Under `--layout fixed` there is no budget, so all of them do.
