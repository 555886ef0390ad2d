# Columns come and go without a rewrite

## The problem

`ADD COLUMN` and `DROP COLUMN` rebuilt every segment, which costs as much as loading the table, and needs its room twice.
After an `ADD`, every batch of a running feed failed for want of the column.

## The design

A column has an id: its place, until an ALTER moves it or adds it, and from then on a mark in its metadata. An added
column's metadata also has its default. Two schemas of one table so give a *column map*, and an ALTER is one entry that
composes that map with each segment's own. A worker opens the file through the map, and an absent column is a constant.

| Where the map lives | Verdict |
|---|---|
| Ids in each file's footer, with the table's list in each task | Older files have none. Each of a dozen ways to open a segment would have had to be given the list, and one that was not would read the wrong column in silence. |
| A field of the catalog's `Stored`, as [first planned](one-new-format.md) | An undo brings a segment back as a `SegmentInfo`, and would have lost the field. |
| **In the segment's packed statistics** | They are remapped at the same moment, and go wherever the segment does: entries, checkpoints, staging tables, undo. No stored type changes. |
| Dropped columns stay as hidden places | No map at all, but everything that reads a table's schema would have to know. |

Workers cache much under a segment's id and a column's place, and after a `DROP` that place is another column's. So a
segment that is read through a map has another id. Code that forgets this finds nothing in its cache, or names a segment that
the catalog does not know. Neither gives a wrong answer.

A load that was begun before an `ADD` lands after it, with a map of its own. A load's digest subtracts the default from
each value, so a repeat that has been filled in since is still the same load. A compaction that was built for other
columns is refused, and made again.

## What is left

- The entry costs the coordinator a pass over the table's segments. That was not timed on a large catalog.
- A load in several parts, or one that replaces rows, fails with `table_changed` if a column is added while it is under way. That was [mended later](bugs/an-added-column-failed-a-long-load.md).
- The table's projections are built again.
- A default is a constant, since rows that were stored without the column have no place for a value of their own.
