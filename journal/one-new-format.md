# One format for column ids, side files and masks

## The problem

Three redesigns all need something of the stored data: a faster scan, joins that are laid out a column at a time, and
corrections that cost what they touch. Each new format costs a migration that must be kept for ever. So this entry
settles the format once, before that work divides. Only its first part is measured. The rest is a design, none of which was built when this was written.

What was built differs in two ways. [Column ids](column-maps.md) are in the schema, and each segment's map is in its statistics.
[Side files](side-files.md) are a worker's own cache, and the catalog does not list them. [Masks](masks.md) are as designed.

## The pages stay as they are

A page has 256 values, a header and a checksum, and the checksum led the profile of a scan. The plan was to move to
FastLanes' blocks of 1,024 values or more. [This program](one-new-format/src/main.rs) checks, unpacks and widens runs
of values at random places of a stream of 268 million, asking memory for each page a little ahead. Figures are one
thread's CPU time, in ns for each value that is wanted, the best of three, on a Zen 5 with a load of over 100.

| Values of 20 bits in a page | Packer | Checksum | Runs of 65,536 | 4,000 | 800 | 16 |
|---|---|---|---|---|---|---|
| 256 | bitpacking | none | 0.16 | 0.29 | 0.68 | 9.5 |
| **256** | **bitpacking** | **crc32fast** | **0.24** | **0.38** | **0.80** | **13.8** |
| 256 | bitpacking | crc-fast, CRC-32 | 0.39 | 0.50 | 0.91 | 17.9 |
| 256 | bitpacking | crc-fast, CRC-32C | 0.24 | 0.36 | 0.69 | 14.4 |
| 1,024 | bitpacking | crc32fast | 0.20 | 0.40 | 1.09 | 39.7 |
| 1,024 | fastlanes | crc32fast | 0.22 | 0.43 | 1.16 | 38.7 |
| 4,096 | fastlanes | crc32fast | 0.32 | 0.83 | 2.71 | 119.4 |

Codes of 3 bits gave 0.16, 0.25, 0.39 and 7.3 in today's pages, and 0.13, 0.22, 0.59 and 13.8 in pages of 1,024.
fastlanes was compiled for plain x86-64, as it would be in a binary that runs anywhere; bitpacking picks AVX2 itself.

Larger pages save 0.04 ns a value in a plain scan, which is 0.2 ns of the headline's 21. They cost a third more in a
sample's slices, and nearly three times as much for a sought key or a hot key's block. The guess that the pages were
the trouble was wrong: the checksum leads the profile because it is the first to wait for memory.

**So the segment file stays at version 12, and no file is ever migrated.** Everything that is new is either a further
file of that same format, or an entry in the catalog. Storing, copying, repairing, scrubbing, caching and sweeping
then work for the new files as they do for the old, and there is one scan.

## What the catalog gains

| | Design | What an older catalog is read as |
|---|---|---|
| Column ids | Each column of a table has an id that is never used again, and a value for the rows that were stored without it. Each segment names the ids of its file's columns, as one of a few lists that the table keeps. | A column's id is its position, and every segment has all of them. |
| Side files | A segment file with no shard key, with exactly the rows of its segment, in their order: a join index, or one column of a partner. The segment's entry lists it under a digest of all that it depends on: the segment, the join, the column's id and the partner's version. It is derived, so one copy will do, and it goes when its segment does. | There are none. |
| Masks | One statement writes one file of (segment, row) pairs, stored and acknowledged as a small load is. Each segment that it touches lists that file, and counts its deleted rows. Compaction merges a partition's mask files, and rewrites a segment once that pays. | There are none. |
| Blocks | A block is a range of positions, as a slice is. It needs no entry, and a query can choose its size. Each column's outliers already have copies that lie together. | |

A worker opens a *segment version*: the file, its column ids, its masks and the side files that the task wants.
Whatever depends on which rows are present must be cached under the version, so `Segment` gives out only that as a key,
and the file's id stays with the store.

| Other ways to keep masks | Why not |
|---|---|
| A bitmap file for each segment | An UPDATE of 1,000 scattered rows would sync some 400 files on two hosts each. |
| Bitmaps in the catalog | It is the quickest for one row. But a feed of 20,000 changes a second would add 140 MB an hour to a store whose quota is 2 GB. |

| Other ways to sample | Why not |
|---|---|
| Stored blocks, with the variance taken over rows | It adds a square for each pair of measures to the inner loop, and is honest only with 1,024 blocks in a stratum. The difference of two slices needs only sums in that loop, and is honest for any order of rows. It costs more only where groups are nearly as many as a slice's rows. |
