# Loading through a spool

## The problem

A load is one stream of any length, in no useful order. Its rows must end up sorted within partitions, in
time bands large enough not to be all seeks, and on several hosts. No node may hold more than a bounded part
of it in memory, and the loss of a worker should not send the client back to the start.

## The options

Only the last was built. The others were set aside by argument, not by measurement.

- **Stream each partition's rows to its home, which spills them.** A worker that dies takes rows with it that
  nobody else has, so the client starts over. Workers need staging state, and a way to expire it.
- **Stream them to two homes.** That survives one loss, for twice the traffic and spill, and the two must agree
  on what they have seen.
- **Keep the rows on the coordinator's disk, and let the builder fetch them.** A build is then a function of
  its request, like a query's task, and is retried anywhere. Workers hold only finished files. The spool has no
  name, so nothing is left of it after a crash.

Copies are made the same way: a worker is told to keep a segment, and fetches it. Repair and rebalancing needed
no other message.

The price is that all of one load passes through one coordinator's disk, and that building starts only when a
spool is full or the rows end. Larger imports are cut into loads that go through different coordinators.

## What it costs

60 million Larkspur events from Parquet (1.2 GB), 6 workers, 3 copies, files in memory (tmpfs). The host had
32 cores and a load average near 100 from other work, so only CPU is given. The networking crates were built at
`opt-level = 1`.

| | Core-seconds | Peak memory of one process |
|---|---|---|
| Client | 11.9 | |
| Coordinator | 27.2 | 880 MB |
| Workers, together | 50.3 | 1,944 MB |
| All, for three copies | 89.4 | |
| DuckDB importing the same files | 32.0 | |

That is 2.8 times DuckDB for three copies. In the servers' profile 31% was the kernel clearing fresh pages, and
12% was LZ4 on the spool. The stored table is 691 MiB a copy.

The client decoded and sent on one thread, which at 400 million events would alone have taken over a minute.

- Decoding a batch's columns on rayon's pool raised the client from 11.9 to 20.0 core-seconds: 32 threads spin
  between batches. Not kept.
- One thread for each few columns, behind a short queue, costs 12.8, of which the busiest thread has 3.3. Kept.

CSV is cut into fields on one thread, since only that can know where a row ends, and parsed on four more.

## Memory

Loading 400 million events on six workers peaked at 22 GB. Builds had a budget of 2 GiB a worker, but were charged
only for their rows, and a build holds nearly as much again: 32 bytes a row to sort, the band being encoded, and the
finished files. So two ran where one fitted. Smaller builds would have saved more, but rows that arrive out of time
order would then end up in more, smaller segments, and queries pay for that for ever. Instead a build is charged what
it takes, and encodes its bands on up to four threads. The coordinator routes on eight cores at most.

100 million events on 3 workers, on a busy host, one run each. With 8 partitions a build has as many rows as it has
at 400 million with 32. With 2, a partition has more than the largest build takes.

| | Partitions | Seconds | Core-s | Coordinator, GB | Largest worker | All nodes |
|---|---|---|---|---|---|---|
| Before (089e090) | 8 | 20.4 | 138 | 1.62 | 3.75 | 11.6 |
| After | 8 | 20.8 | 121 | 0.90 | 2.34 | 6.2 |
| After | 2 | 26.3 | 109 | 1.59 | 2.39 | 5.3 |

## What did not help

A node keeps memory after a load: 20 s later the coordinator held 443 MB and the largest worker 110 MB. Calling
the allocator's `mi_collect` every ten seconds gave 400 MB and 79 MB after 32 s, and was not kept.

## A limit

A build counts a key's rows over the segments that the table had when it was ordered. Loads that run at the same
time do not see each other, so a key that is hot only in their sum is not named until a later build of that
partition has rows of it.
