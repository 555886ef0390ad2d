# Small writes that cost by their rows

**The problem.** On 1,000 workers a load of 2,000 events every 5 s saturated the cluster. On one host the same load cost 0.34 core-s on 16 workers and 11.3 on 128,
counting what the next three headline queries cost extra. Those figures are of `07c3d5eb`, and the code of `e13b7271` had the same causes:

| A write to | Had this done | Which grows as |
|---|---|---|
| The driver | Every reader fetched the small load, sought its keys at every holder of the partner, and laid all of it out. Each merge of small loads repeated that. | workers² |
| Any table that is looked up | One digest stood for all the lookups' segments, so every worker was sent them all again. | workers × segments |
| A stored edge's partner | Its outliers were gathered from every partition, and sent to every worker. | workers × the partner |
| The same | The changed column's side files were made and sent again after six readings. | the driver |

No trial had shown the last, since the fleet's corrector wrote `cost = cost`, which spares the column.

## The driver's small loads

They are one more stratum, which the reader of the table's home partition samples (`execute/small_loads`). Its number is the count of partitions, whoever reads it, so hedges and resumed queries have the same sample.

| Option | Why it was or was not chosen |
|---|---|
| Read them whole in the first round | Not built. Every query would read up to 262,144 rows on one worker before its first update, and seek all their keys while they lack side files. `max_step` would not hold either. |
| Give each load to a partition by its id | Not built. That reader is no holder, so it must fetch the load, and its side files are swept as orphans. |
| **Sample them as a table of one partition** | The sampler needed two changes: the stratum's positions, and a limit so that a load's long keys do not enlarge every interval's unit. An UPDATE's rows are drawn as any stored rows are, so it does not matter that they may be neighbours. |

Plans that need a key's rows together keep the old way: aligned and shuffled joins, and groups by the shard key. Every reader fetches the load for those, which grows as the workers.

## Compaction

A fold gives every partition a new segment, whose keys were all sought for the small loads already. So a holder of the old files builds a table of keys and values from them, makes
the new files from that, and sends them before the commit (`cluster/stored/carry`). The builders' trace of rows would have served too, but it knows nothing of dealt orders, and the old files are of different marks.

Building a fold at the small loads' holders was considered, so that no other worker would fetch them. A build needs its partition's earlier segments to find hot keys, so those holders would fetch the whole table.

## Corrections

**Lists of segments.** A digest for each table would have mended only the tariffs, since a changed quote still changes a list of every partition. A list without masks would not do either, as a steady feed soon
masks every segment. So a worker names the versions that it has, and is sent the lots that differ (`cluster/task/digests`).

**Outliers.** The list is of the partitioned files, deleted rows and all, so no small write changes it. Each worker finds in the partner's small loads the keys that are heavier than listed. Mostly there are none,
and then no search of the driver is repeated either.

**Side files.** One is made again once 1% of its rows are touched. That alone would leave scans patching for an hour, so a segment that has been read through lists its touched rows, and one with none is read as if it were current.
A filter of each segment's keys was not built. At 16 bits a key it takes 200 MB for 100 million rows, and ten changed keys would still pass in 1% of the segments.

**Tiny files.** The run below missed its target: a tariff's UPDATE moved 89 KiB on 32 workers and 523 on 128, a power of 1.28 where 1.25 is allowed. Each worker asked where to fetch two files of a kilobyte or so, and then fetched them.
A holder now answers with such a file itself.

## Measured

20 million events on ten cores of a shared host, each table sharded by its own key, with three copies and a partition for each worker. A cost is that of all nodes, less idle, with what the next three headline queries cost extra.
Each is the median of three in one run. Costs under 3 ms or 2 KiB for each worker are noise.

| Core-s; KiB | 32 workers | 128 workers | Their powers | Before, core-s at 32; 128 |
|---|---|---|---|---|
| A load of 2,000 events | 0.12; 463 | 0.36; 778 | 0.84; 0.37 | 1.0; 11.3 |
| An UPDATE of 2 events | 0.06; 62 | noise; 66 | noise | 0.44; 1.1 |
| An UPDATE of 1 tariff | 0.12; 89 | 0.63; 523 | 1.17; **1.28** | 0.16; 0.67 |
| An UPDATE of 2 quotes | 0.16; 180 | 0.54; 807 | 0.90; 1.08 | 0.35; 0.89 |
| Ten exact answers after that, beyond their usual cost | 0.02; 152 | 0.64; 571 | 1.37; 0.95 | 3.0 and 54 MiB, on 48 |

The new figures are of a partly optimised build on `e13b7271`, **before holders answered with tiny files**. The earlier figures are of a release build of `07c3d5eb`, on another day,
so the two were not timed alternately. At 128 workers that build moved 30 MiB for the load, 1.9 for the tariff and 5.8 for the quotes. A run on 48 workers and three crowded cores had 1.3 core-s in the last row, a tenth of those answers' cost.

A second run was of a release build on twelve cores, with the tiny files and with seeks that go through relays. **It missed the power of 1.25 for both partners' UPDATEs.**

| Core-s; KiB | 32 workers | 128 workers | Their powers | Dials at 32; 128 |
|---|---|---|---|---|
| A load of 2,000 events | 0.31; 523 | 0.54; 1,058 | 0.40; 0.51 | 1; 3 |
| An UPDATE of 2 events | 0.11; 207 | 0.20; 231 | noise | 2; 3 |
| An UPDATE of 1 tariff | 0.15; 67 | 0.42; 575 | 0.72; **1.55** | 4; 65 |
| An UPDATE of 2 quotes | 0.09; 127 | 0.70; 981 | **1.43; 1.48** | 3; 63 |
| Ten exact answers after that, beyond their usual cost | noise | 0.75; 241 | 1.48; noise | |

So answering with tiny files did not meet the target. The dials are new, and are the likely cause, though that is only inferred. Laying out no longer connects every worker to every other, and a reader asks a holder
chosen at random (`ranked` in `cluster/copies/fetch`), so half of them dial. The next thing to try is to prefer a holder that the reader is connected to, or to send the files down the merge tree with the task.

The changes were measured together. Each kind of write meets different ones, which is all that tells their gains apart: the load only the stratum, and the tariff only the digests and the tiny files.

## What still stands in the way

The least that a load of 2,000 events can cost is its build, three copies, and one seek at each holder of its keys. It took about 3 ms for each worker, which is at the noise.

- Every builder of a fold fetches all the small loads. A fold of 300,000 rows on 48 workers moved 153 MiB and took 3.1 core-s, the load itself included.
- A write that brings a new outlier has every worker search its key column again. One that widens a column's ordinary span, as a copy of an outlier in a segment of two rows can, also has the list sent again. So does any compaction of the partner's partitions.
- Each worker still asks a coordinator for the changed keys, and fetches the partner's small loads. Both grow as the workers.
- A query that groups by the shard key and has a stored edge still has every reader lay out each small load.
- Nothing here has been run on separate machines.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Small loads

A load of up to 262,144 rows, or an UPDATE's few new rows, is one segment that belongs to no partition. A table with no time column may have 4,096 rows for each partition, if that is more. The table's name decides which partition's holders keep it.

| The table is | Its small loads are |
|---|---|
| The driver | One more stratum, which that partition's reader samples by itself (`execute/small_loads`). No other worker fetches them. |
| The driver, where a key's rows must be together: in an aligned or shuffled join, or groups by the shard key | Fetched by every reader, which takes its own partition's rows. So are those of a table that is mostly small loads, unless it has a stored edge. |
| Looked up, or a partner | Fetched by every worker. Each is sent only the difference in the table's list of segments (`query/task/digests`), and works out the new outliers itself (`execute/partitioned/recent`). |
