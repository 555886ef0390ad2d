# A catalog of production's size

**The problem.** 60 TB is some 400,000 segments of 60 columns. [At 200,000 of ten](the-collapse.md#what-a-coordinator-spends), a coordinator took 5.6 s to serve, and a new literal or any fold cost a pass over them all.
By arithmetic, production's checkpoint would have been near 3 GB: more than etcd's quota, and more than one message to a witness can hold, so no load could have been acknowledged.

| What grew with the segments | Options | Chosen |
|---|---|---|
| A new range of dates made a new list for each partition, which every worker then had to be sent | Remember more lists; round the ranges; a tree by time | No new list (`8d493d1`). A lot names its whole list by digest, and the stretches that are read. Pruning scans an array of ranges. |
| A fold changes every partition, and so forgot all that was remembered | Carry each summary forward, which a removal defeats | A partition's last 16 to 32 segments are a list of their own (`8d493d1`). |
| Statistics: 200 bytes a column in memory | Keep them for the table alone, which corrections and the exact planner cannot do with; share them between like segments, which loses the counts of NULLs | Packed without loss into about 30 bytes, and unpacked a column at a time. Sketches are kept only for the table (`5a56047`). |
| Each second of upkeep | | It tests one segment for all that have the same holders, unless one of those lacks a file (`5a56047`). |
| The first load through each coordinator after a checkpoint waited while that was sent to the witnesses | | Only upkeep sends it, and a large one is written less often. |

## What it costs

`make bench-catalog`: 400 workers and 1,024 partitions on one very busy host, and etcd. The newest segments are real, and the rest are only listed. Milliseconds of the coordinator, one run each.

| | 1,024 segments | 400,000 | The same two at `f48cbe4` |
|---|---|---|---|
| A first answer, with a new literal | 27 | 40 | 40, 48 |
| A resume | 28 | 44 | 37, 43 |
| A small load | 12 | 92 | 21, 1,141 |
| Both a small load and a first answer | 49 | 114 | 80, 102 |
| From its start until it serves | 0.8 s | **4.8 s** | 0.7 s, 4.6 s |
| Its memory | 87 MiB | 1,049 MiB | 89, 2,022 |

The last column is from before checkpoints were left to upkeep, and before the benchmark made one load first. The 92 ms probably still include upkeep's sending of one, which is not done on its own thread: with the
embedded catalog a small load took 9 and 13 ms, and a start 3.5 s. In a third run, with five times as many runnable threads as cores, a start took **more than 5 s**. So that aim is met with nothing to spare.

**What this does not show.** The queries rule the listed segments out, so no worker opens 400 segments of a partition. Upkeep takes them for lost, so its cost on a sound cluster of this size is not measured.

**What still grows.** A coordinator's start, and its first plan that uses each column. The scan of ranges, slightly. An exact-only query, a correction and `ballpark status`. A checkpoint is still
the whole catalog, and must fit in a message of 1 GiB: by arithmetic, about 700,000 such segments.
