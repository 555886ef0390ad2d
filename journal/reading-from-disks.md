# Reading from disks

**The problem.** No figure included a disk. At `8cd8b4f` a cold headline that needed 9% of 20 GiB read 6 GiB in 73,000 requests with 128 KiB of read-ahead, and
17 GiB with 8 MiB. The analysts send six a second, and one in ten runs on to exact.

All figures here are from disks capped at 3,000 requests and 250 MiB a second, on a host whose load was 60 to 270. So bytes and requests count, and seconds hardly do.

## Fetching what a read needs (`2b63267`)

Files stay mapped, with read-ahead off. A task lists its rows, and asks for the missing blocks before it touches them. Slices' first rows are in the footer, and the
values of outliers are copied beside each stream's directory, since one row in 512 would otherwise bring in every block.

That commit read gaps only while they added a quarter. `5289f2d` reads every gap under 64 KiB, since a request costs as much as 85 KB do. The two were not measured
side by side. **An independent sample then misses the target of 1.5x the bytes used**: a slice is some 6 KB of each column of each segment, and its neighbours are a gap away.

| `make bench-cold`, 8 MiB of read-ahead, after eviction | Rows read | MiB | Requests | Of the bytes used |
|---|---|---|---|---|
| `--events 60e6`, 2 partitions: one table | 12.5% | 84 | 889 | **7.2x** |
| by month | 12.5% | 162 | 869 | **7.2x** |
| the headline | 10.9% | 135 | 6,047 | **8.0x** |
| `--events 200e6 --at-random --shared --share 0.06`, 16 partitions: one table | 6.3% | 38 | 1,120 | 1.22x; 1.54x on new processes |
| by month | 9.4% | 88 | 2,488 | 1.46x; 1.28x on new processes |

These are of `0cd5ec8` before its last rebase. No way of fetching mends the first three: with 4 KiB blocks, even no gaps would leave 1.7x, at a request for each slice. The order has to change.

## Sharing an order

| Option | |
|---|---|
| Independent orders | Six headlines a second, each of some 48,000 requests by arithmetic, against 48,000 a second on 16 disks. |
| One seed for all, changed now and then | Every repeat of a question would have the same error. Not built. |
| **A panel of a sixteenth, in which each query has its own order, and then a circular scan** | Chosen. It is used only while workers are short of memory, since repeats are correlated and the variance is exact only over the hash. |
| Workers that reorder a whole run to exact | No estimates on the way. Not built. |

One worker with 250 million events and 560 MiB, a quarter of what the mix reads, one query at a time: the first headline read 113 MiB in 1,929 requests, and the next two nothing.
A run to exact read 1,162 MiB in 10,379 requests, and the headline after it still read nothing.

## What the rehearsals found

- **The heap is the cache's rival.** With 280 MiB for 125 million events, it took two thirds, and queries were refused. Decoded copies of outliers took 12 bytes each and now take about 4.
  A design was remembered for each list of segments, and so for each date; it is now remembered for each segment.
- **Large rows lie all over a segment.** In a shuffled join one row in 64 may have a heavy partner, so 13% of the rows took 350 MiB in 7,000 requests. They are now drawn in the zone that they lie in.
- **The whole mix overloaded every rehearsal on one host**, where one or two workers did the first rounds of sixteen. [The run on separate machines](checks/beyond-memory.md) is the measure.

## Wide rows, and warm queries

With 4 million events, rows of 60 columns (5,736 MiB against 51) read 0.91x to 0.95x the bytes when cold. But they take 1.4x to 2.0x the requests to exact, since a segment holds at most 128 MiB of text and so fewer
rows. Processor time was 0.75x to 1.4x, on figures of 0.02 to 0.25 s that are read in ticks of 0.01. So 1.2x is met for bytes, missed for requests, and not shown for time. A projection of the narrow columns is the same for both.

Warm, at 40 million events, to 3% and then to exact, the seven queries took 0.83x to 1.06x the processor time of `e42ad0b` on the tables, and 0.79x to 1.18x on projections (medians of five). The ratios above 1 are
differences of 0.01 to 0.03 s. Other changes lie between the two commits, some of which made sums faster, so this does not isolate the cost of asking what is resident.

## Wrong exact answers

On separate machines 5 of 20 exact answers disagreed with the truth, the one that was shown by 1.5 parts in a million. A query chose where it joined the scan only as it left the panel, which was sound
until large rows were drawn in the zones that they lie in. Those are read sooner, so the first round had already read some from beyond the panel, in an order that then changed. Some were counted twice, and others never.
The test of shared reads began all its queries at once, so none found a scan to join. The order is now fixed before the first round, and a test has queries arrive in mid-scan: 24 of its 32 answers were wrong before, and none after.

The same runs found that a search for heavy keys kept the room of every row that it had dropped (`b81041c`).

## The rules in force

These details were taken over from the manual, and are later than the text above.

### What is read

- **Only the blocks that a read needs, and short gaps between them.** The kernel's read-ahead is off, whatever the device's setting. A task lists
  its rows first, and the missing blocks go to the disk together, in requests of up to 1 MiB (`storage/paging`).
- **An estimate of a table with a shard key reads all over it**, and so fetches most blocks of its columns. One with no key, or one that is [dealt](../docs/layouts.md#dealt-tables), is as a rule read by long ranges.
- **Only the query's columns.** A row of 60 columns costs the same bytes as one of 8.
- **A thread that waits for the disk lends its core** to the next task (`scheduler/pool`).
- **Analysts go first.** While one waits for the disk, a run to exact sends a request only every 40 ms.
- **What was wanted twice is kept longest.** Runs to exact, compactions and loads do not count, and scrubbing and copying leave nothing behind.

### Shared reads

Once most workers have read more from their disks in five minutes than their `--memory`, a partition's tasks stay with one holder, unless it is slow or silent.
Queries then find there what others have read, and the other copy is read cold. A coordinator's `--share-reads true` or `false` overrides the workers.

That is all that queries share. Each one's sample is independent of every other's, so asking again is a fresh check, and a small cache holds little of it.

### What the disks can bear

A cold partition of 32 million rows costs a query of two or three columns this much (`tests/bench_cold.py --events 64e6 --at-random --shared --share 0.01 --cluster "--workers 1 --copies 1 --partitions 2"`).
The last two columns are arithmetic, for 200 analysts on 40 billion events and 400 disks, if nothing were in memory.

| | Requests | MiB | Requests a second, each disk | MiB a second |
|---|---|---|---|---|
| A sample of 1% | 310 to 380 | 8 | 5,800 | 140 |
| To exact | 1,400 to 2,400 | 75 to 93 | 3,900 | 170 |

Requests are the limit, since a sample touches every column of every segment. A disk of 3,000 a second can serve 30% of those, so the columns that analysts read may be **at most 1.4 times the memory** that is left for them.
Queries of more columns bear less. That ratio has not been tried under load.

With the quotes in side files (`--side-files --share 0.002` in place of `--at-random`), the headline's run to exact takes 1,300 requests and 155 MiB of such a partition, or 320 MiB a second of each disk.
A sample of 9% takes 3,300 requests and 130 MiB. So even if requests were free, disks of 250 MiB a second would bear a ratio of about 2 under that query.
