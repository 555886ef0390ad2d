# Earlier versions of a table are deltas in the catalog

## The problem

After `UPDATE tariffs SET fee = 0` or a `DROP` there was no way back. The log kept every snapshot for 15 minutes, but nothing could name one. A day was wanted, under a feed that writes every 5 s, with 100,000 segments in the catalog.

## Options

The first two were argued from the code, and not built.

| | Why it lost or won |
|---|---|
| Keep the log for a day | Each snapshot copies the lists that its entry touched, a restart replays a day, and every write walks all the versions for its undo. Every file that compaction passes through stays, and a small load's rows are rewritten up to 12 times. Nothing can be dropped from the middle, so nothing bounds it. |
| A whole copy of the catalog each hour | The version just before a mistake is the one that matters, and it would be missing. |
| **A delta from each version to the one before** | It costs what changed. Compaction is folded into the newest delta, so a file that no version ended with is not kept. Any version can be forgotten by folding its delta into its neighbour's. |

The deltas are part of the snapshot, and only entries change them. Coordinators do not read each other's checkpoints unless they are behind, so a rule that thinned by a local clock would let them differ.

## A restore gives the table a new id

Writers and compactions count on a segment's mask only ever growing. An undo honours that by rebuilding each masked segment, but one small `UPDATE` can mask every segment of 60 TB.
With a new id nothing is rewritten: work under way fails its rule, as after a `DROP`, and no worker's cache can take the old table for the new. The price is one `table_changed` for each running writer, and that projections and side files are built again.

The ids of loads stay used. Freeing them would let a late retry of the very mistake apply again.

## Which versions go first

A version's worth is the time that it alone stands for, times the rows that the next change removed, over how often that user makes that kind of change to the table. Time alone loses the version before a mistake. Rows alone lose a small manual fix among a feed's large upserts.
A version that has been thinned is an error. Reading the nearest one would be a wrong answer.

## What a day's feed costs

The catalog's test `a_days_feed_keeps_every_version` makes 17,280 small writes, merged in fours. Its segments have no statistics, so a real checkpoint is larger by theirs.

| Versions kept | Files that only they have | Weight, of an allowance of 50,000 | Checkpoint |
|---|---|---|---|
| All | 17,275 | 21,601 | 0.74 MB |

A query of the present reads the table as it was stored before, and touches none of this. **That has not been timed**, nor has the leader's upkeep, nor a catalog of 100,000 segments. `tests/bench_versions.py feed` is written for the first two, and has not been run.

## What went wrong

- **Any long reader held every expired version**, since the sweep went by the oldest snapshot in use. An existing test of a slow export found it. Only a query that reads an earlier version pins those now.
- **A table that had been dropped, and then restored over its successor**, hid the successor's versions once the record of its drop had been thinned. A random test against a record of every state found it. Absences are now kept apart from the versions.
- **An `UNDROP` that was sent again** under its id was told to drop the table first. The fault scenario found it.
- **An `UNDROP` escaped the private quota**, which reading the code found.
- **The purge's default went from 7 days to 6**, so that a deleted row still leaves the disks within eight.

## What still stands in the way

- Reading a version folds all the deltas since, for each plan. Nothing is cached.
- An `ALTER TABLE` that adds or drops a column puts every segment's statistics in its delta, which doubles that table's part of the checkpoint for a day.
- The leader compares the versions' files with the workers' inventories every second.
