# Rows that follow their positions

*This was the growth work's fix. [The merge](../one-engine.md) deleted its tests of the data, and draws such rows apart.*

A slice is a range of the shard key's hash, and the bound allows for three more *units*, not for three more slices. That is sound only while the hash says
nothing of a row. Nobody computes our hash, so this was taken for granted. But rows are stored in its order, and both a `LIMIT` and an export show that order.
The tests are in `tests/defects/test_large_samples.py`.

| Case | Covered before | After |
|---|---|---|
| `DELETE FROM t WHERE id IN (SELECT id FROM t LIMIT 70000)` of about 8.5 million rows, then a sum's first interval | 59 of 150 | 143 of 150 |
| The same with no shard key | 71 of 150 | 145 of 150 |
| The same in an aligned partner | 42 of 80 | 75 of 80 |
| A mean of values that rise along each partition, at the second round | 79% of 120 | 97% of 205 |
| A count of an export's first 5 million rows, numbered and loaded again, at the first round | 51% of 300 | Passes its test of 150 |

## A hole

Deleting in batches is a common habit. It empties one range of one partition. Most pairs of slices miss that range, agree with each other, and overstate the
total by 0.8% with a half-width of 0.5%, which was then called usable.

Each segment's live rows are counted in 32 ranges, which its footer tells with no read, and the verdict is remembered under its version. A partition with an
uneven segment is cut into blocks. That holds after compaction too, which keeps the hole. Blocks cost more to read, but only in that partition.

Cutting only the uneven range into blocks was dropped on paper: the rest would have the same hole. Making a write's `LIMIT` pick at random would not cover
a client that asks for some ids and then deletes them.

## Short strides in one run

The first strides all lay in the same two runs, and their squares were added as if they were independent. Where values drift along the positions they are
nearly the same difference several times over, so after four pairs the variance was three eighths of the truth. Slices that were drawn one by one could not make that error.

Each short stride has two runs of its own. With runs of 8 that opens four pairs of runs, and the last three turns of the order finish them. Those turns
share runs, but by then their squares are few among those of whole runs, and what is unread is spread so evenly that the variance errs on the safe side.

Later only shuffled rows came to lie in runs. Those cannot drift, so their short strides [share two runs again](../few-pages-of-each-segment.md#what-was-changed).

## Values, with no hole to show them

Where a value changes once along a partition, two slices often lie on one side of the step, and show no variance. An `UPDATE` of a batch does that, once
compaction has merged the new rows back.

| Option | Outcome |
|---|---|
| Allow for three whole slices | Dropped on paper: every first interval would be ten times as wide. |
| Probe 32 pages of a column at first use | Dropped on paper: it misses a short step. |
| **A scan statistic over all of a column, when its segment is built** | Chosen: `storage/clustering.rs`. |

It was thought to need a new format. But the footer's decoder ignores what follows it, so the verdicts are appended there, and the version stays 12.
A file without them is judged by the same test when a column is first asked for, and again after each restart, until it is compacted.

Only one row of each key is tested, since a key's rows may rightly be alike. One false alarm was foreseen: a compaction brings rows by position, so a date on the
border of two bands was divided by position. Such ties go by the other half of the hash.

## The siblings

| Case | Cure |
|---|---|
| A query that needs whole keys ignored the verdict | Each key of such a partition is drawn by itself. That takes 32 bytes a key, and a look at each in every round. |
| A small load was taken as even | It is judged in each partition. Where it can be, it alone is cut into blocks. |
| A partner that is looked up by the driver's shard key may be a copy of the driver's first rows | Its own footers cannot tell, so the driver is always cut into blocks. Such joins are rare, since one that can be aligned is. |
| A batch of one kind of row, a twelfth of all, was updated. That hardly thins the live rows, and a count of that kind covered in 168 of 200. | The deleted rows are counted in the 32 ranges too. Few are expected there, so a batch stands out. |
| A joined column was reached by a clustered key, which the scan does not list. A sum covered in 28 of 60. | The keys of a table's joined columns are judged with the columns that it reads. A side file does not name its key, so they come from the plan. |

## What stays

- A pattern of under about 25 neighbouring keys, or a few hundred where its values are common anyway. A hole under six deviations of a thirty-second of a segment.
- A pattern that only two columns together show, or only a partner's column that is reached by another key, which is not clustered itself.
