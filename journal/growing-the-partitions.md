# Growing the number of partitions

**The problem.** The number was fixed when a cluster was founded. Four machines want some 32 partitions, and with two copies those
can keep no more than 64 workers busy. Reaching 400 meant loading everything again. Founding with 1,024 instead would make the four
pay for a thousand tasks in every round, and cut their segments into crumbs.

| Option | |
|---|---|
| Build every table again on the side, and switch in one entry | Not built. It needs the room twice over, an entry as large as the catalog, and a way to catch up with loads: a third way to move rows. |
| Move whole segments, and let partitions be lists of them | Not built. Aligned joins and slices need a partition to be a range of positions. |
| **Let a segment say which partition it is of, and of how many** | Built. |

A position is a hash, and a partition is its leading bits. So 1 of 4 is just 4 to 7 of 16, and a segment from before a growth is much like a small
load's: it spans several partitions, and each finds its rows there by a seek. Queries could read such segments already, and compaction could
already fold them into partitions. So growing is one entry in the log, which changes a number and the placement, and no segment.

- **Nothing waits for the split.** A load that was routed before the growth commits after it, and is split like the rest. A query, resumed or
  not, keeps the partitions of its snapshot. One with no estimates goes by its widest segment, so that its checkpoints mean the same in every attempt.
- **Nothing moves for the growth itself.** The first part of each partition keeps its homes, and the old segments with them. The other parts are
  dealt afresh. Had they all inherited, two workers would share as many partitions as the growth is large, and one's loss would fall on the other alone.
- **The old holders keep reading until little is left to split.** A segment is fetched whole, so one that spans 16 partitions counts in full when a partition's
  holders are ranked. Otherwise, half way through, each of 16 new homes would fetch half of the old partition in the middle of a query.
- **It happens [as the data grows](partitions-follow-the-data.md), or when an admin asks.** Workers that join do not bring it about, since it cannot be undone and rewrites every table.

**What it costs.** Each part's builder fetches the segments that it splits, so growing 16 times moves each byte 16 times, and once more for each copy. Until a
partition is wholly split its segments have not counted each other's keys, so queries do that, as they do after loads that ran at once.

**How it is checked.** The simulation of loads and upkeep runs its 2,000 schedules again with a growth at some step of the storm. `tests/cluster/growing.rs`
goes from 2 workers and 2 partitions to 6 and 32, and checks every shape of join against DuckDB on the way, with nodes killed, and coverage before any split.
The placement of 4 workers that become 400 is tested, but no cluster has really grown so far.
