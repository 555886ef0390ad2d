# Getting a lookup table to every worker

## The problem

On 1,024 workers the first query to join the 20 million tariffs took 33 s, and 44 s after a mere restart. The table lay
in 1,024 segments, and each worker fetched every one into a file with no name. Four things were wrong at once:

- The files ended with the process.
- The 16 workers of a machine each fetched, and held in the page cache, a copy of their own.
- All went through the list in the same order, so the whole cluster asked three holders at a time. Each fetch also
  began with a call for a place in that segment's crowd, which spares the holders of one file and does nothing for a thousand.
- Compaction waits for four segments of like size, and so left two in each partition.

## What was done

All four were changed together, in `c10c592`, so only the sharing was measured apart.

- Fetched files have names, in a folder that the workers of a machine can share (`--cache-dir`).
- A worker fetches in a random order, and joins no crowd if the segments lie on 32 holders or more.
- In a table with no time column, a partition's segments are merged at once while together they have under 128K rows.

Sharing needs no lock. A lock would save the few files that two workers fetch in the same moment, but a paused worker would
hold it against all its neighbours. Random orders make such moments rare, and the loser maps the winner's file.

    make bench-lookup    # 64 workers on 4 hosts, 512 partitions, a lookup of 5 million rows

Core-seconds of all nodes for one join to its exact answer. One run each, on a host with a load average of 80 to 200,
so the wall times in brackets say little. Networking and the cluster crate were compiled at `opt-level` 1.

| | Segments | First | Warm | After a restart |
|---|---|---|---|---|
| Before (`8e22be8`) | 1,026 | 167 (22 s) | 4.6 | 167 (25 s) |
| After, with nothing shared (`--hosts 64`) | 512 | 72 (12 s) | 3.8 | 23 (5.1 s) |
| **After, 16 workers to a cache** | 514 | **30** (3.8 s) | 3.1 | **20** (3.1 s) |

After a restart nothing is fetched, but each worker still opens the files and fills [its own
directory](a-lookup-too-large-to-cache.md). With a few segments and many workers to a machine, sharing saves memory and little
traffic, since all want the same file at once.

## Why the files still follow the partitions

The number of files should follow the data, and 20 million rows would fit in ten. Neither way of getting there was built.

- **Leave the table unpartitioned.** Whoever reads any of an unpartitioned segment fetches all of it. That is right for a
  lookup, but a load cannot know that a table will never drive a query. Every worker would fetch 200 MB to read a 512th of it.
- **Let a segment span a range of partitions.** This is the real cure. But placement, repair, the layout of a round, the shuffle
  and the exact-only path all rest on a segment having one partition or none.

So the floor is one file for each partition. Crumbs are not merged early in a table with a time column: it folds as few as
512 rows into each of 512 partitions, and would rewrite each row over a hundred times.
