# The catalog's history holds few of its snapshots

A coordinator kept a whole snapshot for each version of the last 15 minutes. They share what has not changed, but each had its own copy of the changed table and of the paths to it: about 16 KB, and 64 bytes more for each column.
Under 30 writes a second it held 480 MiB after a quarter of an hour, which no budget counted.

## What is held

The last 256 versions are whole. Before those, one in 64 is, or one after every 50 ms of applying entries. For the rest the entry is held, compressed if it is over 4 KiB, and the snapshot is made again from the nearest whole one.
The last two stretches that were replayed are remembered, since an undo or a follower of changes reads neighbours. A file that has left the catalog is noted with its statistics, and no longer looked up in an old snapshot.

| Option | Why not |
|---|---|
| Read the entries from the log again | It holds less still, but every reader of an old version would have to wait for the log, some under a lock. |
| Make `Table` cheaper to copy | The paths of the persistent maps are most of the 16 KB. |
| Refuse writes while the history is too large | A fast feed would stop for minutes. |

So a history that passes a quarter of the coordinator's memory loses its oldest third, however young, and an undo or a resumed query then reaches less far back. On a coordinator of 400 MiB that took about 950 loads of a thousand columns.
Tables' earlier versions may take an eighth. A checkpoint is compressed as it is encoded, and shares the receipts that it keeps.

## What no longer grows

| Work | It cost | It costs |
|---|---|---|
| Taking in an entry | A look at every table, several times | The tables that differ, by the maps' own `diff` |
| A large load, or a dropped table | A copy of every receipt | A look at each table's |
| A load that does not say when it began | A look at every version, for its id | One look-up |
| An `UPDATE` or an upsert | A list of all its table's revisions | Those since its basis, or up to the newest that took rows |
| Upkeep | A pass over every earlier file each second | One pass for each 0.2 ms a file, while all are in order and no worker's state changes |

A coordinator started on 4,000 tables in 0.23 s, where it had taken 1.64 s, in one run of each. [A small one still grows at the checkpoints of a wide feed](bugs/a-large-delete-and-a-wide-feed-killed-nodes.md).

A compaction and a change of holders still find their table by a look at each. The receipts of loads are kept for as long as their table, at about 100 bytes each, and nothing bounds those.
