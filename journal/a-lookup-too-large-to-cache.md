# A lookup table too large to cache

## The problem

At 16 billion events there are 20 million tariffs, more than the 8 million rows that a worker caches. So the
headline's lookup became a shuffled join. Nothing smaller had shown this: up to 6 billion events it is cached.
On 1,024 workers and 64 machines its first usable update took 93 s, and then 57 s.

## What was wrong, in the order found

| Cause | Evidence | Change | Headline to usable |
|---|---|---|---|
| There was a key range for every two threads, 512, and every owner fetched from every sender. | 38,823 connections on one machine; 6,712 "fell silent" on it; 30 to 41 GB moved | At most 64 workers own ranges, always the same ones | 8.9 s and 7.5 s, 4.0 GB |
| Summaries of 20 million keys went to 512 senders, and stopped no row. They had been weighed against the rows of a whole run to exact. | 14 GB moved by `margin_share_by_region` | They must be smaller than the round at hand | Not measured again |

## The shape was wrong

7.5 s for one query on an idle cluster is a miss, and 200 analysts would swamp it. Queries that do not join the
tariffs take 0.2 to 2 s on the same cluster. The shape is wrong for this join:

- The whole of the tariffs is shuffled by every query.
- Each owner returns 2 KB of margins for each of 20,000 groups, where a lookup returns 84 bytes.
- A shuffled query cannot be focused.

The tariffs are sharded by their key, so a slice's keys can be found without reading the rest.

| Option | Outcome |
|---|---|
| Index more rows on each worker | 28 bytes a row is 1.4 GB for production's tariffs, again for each set of columns that is asked for, and seconds to build after every restart. With 16 workers in 16 GB it did not fit. |
| Send each slice's keys to their holders, as first planned | Not built. Every task would call every partition, which is the square of the cluster. And it would wait for the slowest of them, behind the back of the hedging. |
| **Seek them in a copy of the segments** | `544dffb`. Chosen. |

A worker can already fetch any segment into its cache on disk, and a segment is already an index by position. So a
task sorts its slice's keys by position, reads the pages that hold them, and indexes only what it found. Nothing is
built, no task depends on another node, and the join is a plain lookup again, which can be focused. The tariffs
take 10 bytes a row that way.

With the 500,000 tariffs of 400 million events, forced to be sought; core-seconds, means of 6 and of 3:

| | Indexed, to usable | Sought | Indexed, to exact | Sought |
|---|---|---|---|---|
| `margin_per_lane` | 1.10 | 2.45 | 6.5 | 13.3 |
| `margin_share_by_region` | 0.62 | 1.22 | 4.1 | 9.1 |
| `top_carriers` | 0.36 | 1.03 | 1.5 | 6.8 |

So a table is still indexed wherever it fits, and sought only in place of a shuffle. [The runs on separate
machines](checks/sixteen-billion.md) have the figures at 16 billion events.

## Seeking was not enough

At 16 billion events the headline alone fell from 7.5 s to 1.8 s. But 200 analysts swamped the cluster, with 1.1 answers
a second. The trial above had flattered seeking: its table fitted the processor's cache, and a slice's keys shared pages.
With 20 million rows in 1,024 segments each key had a page of each column to itself, and 23% of all cycles were the
misses on opening one. And with 512 partitions the first round alone was 170 million rows.

- A table whose key is a dense integer, and whose columns have under 65,536 values, is now held as a *directory*: two
  bytes for each value, found by subtracting the least key. That is 40 MB a column where an index took 560 MB in all.
  In the trial above it costs 1.3x what an index does, where seeking costs 2.2x. Any other table is still sought.
- A worker that is slow to fill it loses its tasks to hedging, and would never finish. So each task carries on where the
  last was stopped.
- Slices shrink to 32,000 rows as partitions grow to 256 and more. Smaller would be a page or less of each segment.

## What it took to stay honest

An index shows its heavy keys, such as one tariff with a fee of millions, before any row has met them. A sought table
has no index. Its footers do list extreme values and hot keys, so those keys and a fair sample of the others are indexed
as a *witness*, and the sample's matches are weighed against that.

## Wrong guesses

- My first rule sought a table only if copying it to every worker cost less than shuffling the query's driver once. That
  left `top_carriers`, whose driver is the quotes, shuffling tariffs that every worker held already. The copy serves all
  queries, so it is now weighed against the cluster's largest table.
