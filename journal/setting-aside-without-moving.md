# Hot keys and extreme values are set aside when a query runs, not on disk

## The problem

A hot key must be dealt over many slices, and extreme values must be read first, or intervals cover 6% and 17%
of the time. The starting design kept a list of such keys in the snapshot and moved their rows into strata of
their own, in every table that shares the key. That needs tidying after each load, across tables, and intervals
that stay honest until the tidying is done.

## What made it unnecessary

Joins need much less than a consistent list. For inner, left, semi and anti joins alike, it is enough that
each row of the *driver* is read exactly once, together with *at least* its partners. Reading a partner twice
is harmless, since a partner alone yields nothing. So any division of the driver's rows is a valid set of
slices, and it can be made afresh by every task.

The starting design's objection to setting aside single rows, that outer joins would invent unmatched rows,
applies only to rows of the partner side. There, whole keys are still set aside.

## The choice

Each segment's footer lists its hot keys and extreme rows. Segments are sorted by position and can be read at
any row, so a task finds a key's rows by a seek. `execute/slices.rs` cuts a partition from the footers alone:

| Rows | Treatment |
|---|---|
| A hot key of the driver, with few partners | Dealt over the partition's slices in pieces of 16 rows or more. Each slice reads the partners too. |
| An extreme value in a summed column of the driver | That row is read in full. |
| A key that is hot or extreme in a partner | Read in full, unless the driver has so many of its rows that every slice gets some. |
| Anything, when the query counts distinct shard keys | Never split: read in full. |

The catalog holds no list, nothing is ever tidied, and a query is honest from the moment of the
acknowledgment. Only the columns that a query sums count, so an extreme weight costs a question about revenue
nothing.

## What it costs

- A few hundred short ranges in every slice, which is why pages hold only 256 values.
- With cold caches those ranges are scattered reads.
- When both tables are sharded by a key that is hot in both, such as the lane, the busy keys are read in full
  before the first estimate. That is honest, but not early.
