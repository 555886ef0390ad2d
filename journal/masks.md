# Masks: versions that the catalog can add up, and compaction under writers

## The problem

A correction built again every segment that it touched. [The new format](one-new-format.md) replaces that with a file of
(segment, row) pairs. Three things were left open: how the catalog, which holds no row numbers, keeps two statements from deleting
one row; how a worker knows that its caches are of the rows that a query means; and how compaction ever commits while its inputs keep losing rows.

## A version is a sum

| A segment's version | Why not |
|---|---|
| The list of its mask files | Merging the files would change it, and so empty caches and make writers start again, though no row had changed. |
| A counter, or the catalog's version | After the catalog is rolled back, the same number comes to mean other rows. |
| A random mark for each statement | It has neither fault. But nobody could check a mask against it. |
| **The count of its deleted rows, and the sum of a hash of each** | Chosen. |

The sums of disjoint sets add up, so the catalog works a version out from what each file says of itself. A merge of files is checked
by one comparison for each segment, and conflicts with no write. A worker uses a mask only if it has the catalog's count and sum. So a lost or
stale file, or a row that two statements have both deleted, is an error and never a wrong answer. That check also lets a worker guess: it adds the
files that it has not seen to the last mask that it made, and starts from nothing only if the sum is wrong.

A write names the versions that it has seen. If one has changed, the writer looks at what came between, and offers the same files again.
A 64-bit signature of each segment's rows in the entry would let the catalog decide alone. But two statements of 1,000 scattered rows would
falsely collide in a tenth of their 400 segments, and so always. It was not built.

A mask is a bitmap in chunks of 8,192 rows, which versions share. A sorted list would be simpler to cut ranges by, but a new
version would copy all of it: 50 MB for each statement, once an eighth of 100 million rows is deleted. That is reckoned, and was not built.

## What trusted the files

Masked rows are dropped where `Rows` are made, so no reader can forget them. Renaming `rows` to `stored_rows` showed the rest. These would have been wrong:

| Where | What would have happened |
|---|---|
| "The column is always NULL" was `nulls == rows` | Delete until as many rows are left as the column had NULLs, and its sums get a bound of zero. It is now whether any stored row has a value. |
| A directory took over an earlier one of the same edition | A purge can narrow the range of the keys within one edition. Every key would have found its neighbour's values. |
| A query that was held up asked for its segments' newest entries, for their holders | It would have taken their newest masks too, half way through. |
| The search for heavy keys counted rows from the start of a range | With rows left out it would have named others, and kept that under the file's id. It reads the stored rows. |
| A MAX's upper bound was the stored range's end | A deleted salary would have shown. An end is shown only if it comes out the same without the segments that have masks. |
| A retention counted back from the newest stored day | It would have counted from a deleted row, and deleted too much. |

The design of a sample, its outliers and its large keys are of the stored rows, so a correction throws none of them away. With up to 99% of a group
deleted, and with most of the outliers deleted, intervals covered in `intervals_cover_after_heavy_deletes`.
The price is that a MIN or a MAX has no outer bound while the segment with that value has a mask, even if the value is still there.

## Compaction under writers

| When an input has lost rows since it was read | |
|---|---|
| Build again | A feed touches every segment in every batch, so no build would ever land. |
| Hold writers back during the build | Seconds of waiting, for statements that take milliseconds. |
| Keep a map from old rows to new in a file, and have readers follow it | The catalog could not add up the new segment's version. |
| **The builder remembers where each row went, and the late deletions become the new segment's mask** | Chosen. |

Only that last step races with writers. After two losses it claims the table, as a writer does. An input that has left the table counts as wholly
deleted, whatever took it, which is always right. The rule that live rows must add up checks the whole.

The first version carried rows over even when another leader's compaction had taken the input. That was right, but wrote a segment only to
mask all of it. The simulation found it, where the history had already forgotten the other compaction.

A segment is purged at a fifth. That writes four rows for each that is deleted, and stores a quarter more than is live. No other threshold was tried.

## Measured

`make bench-masks` runs both parts. These figures are of 20 million events on 4 workers that shared 4 cores, on a host with a load of about 100.
The scan was fully optimised, and the rest of the build was not.

Two clusters had the same rows, and were asked in five turns of eight askings. The figure is the CPU of all nodes, to exact, with masks over without:
the ratio of the medians, and then the worst turn's. The run was cut short at 10%. An earlier one, with one asking in each turn and so far more noise,
gave 1.60 and 1.50 at 10%, and 1.50 and 1.30 at 20%.

| Deleted, at random | Two plain sums, 71 core-ms | Filtered and grouped, 210 core-ms |
|---|---|---|
| 0.1% | 1.16, 1.43 | 1.12, 1.14 |
| 1% | 1.25, 1.42 | 1.21, 1.30 |
| 5% | 1.35, 1.42 | 1.29, 1.37 |
| 10% | 1.33, 1.38 | |

In a profile at 10%, about a third of the extra time made the list of live rows. Most of the rest picked those rows from each column's pages, where
a range is just copied. Listing them without branches, and taking a list once stretches are shorter than 64 rows, gained nothing that this noise could show.
Applying the mask to the first filter's bits instead would spare that filter its picking. It was not built.

| Under writers | |
|---|---|
| 200 updates of 1,000 scattered rows in 35 s, with a query after each | The 96 segments were 98 to 104 at each look. The coordinator grew by 0.2 MiB a statement, and by 0.14 in the second half. It holds that for as long as history is kept. |
| Eight writers on two coordinators for 35 s, each statement of 150 scattered rows and one of 20 hot ones, with a projection that they kept emptying | 1,086 statements, none refused, the slowest 0.48 s, and no update lost. There were 35 to 46 segments at each look. Of 40 compactions, 36 carried late deletions over. One was lost to a sweep that passed while it raced, so it now confirms its copies again. |
