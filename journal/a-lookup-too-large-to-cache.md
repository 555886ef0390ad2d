# A lookup table too large to cache (open)

## The problem

At 16 billion events there are 20 million tariffs, more than the 8 million rows that a worker caches. So the
headline's lookup became a shuffled join. Nothing smaller had shown this: up to 6 billion events it is cached.
On 1,024 workers and 64 machines its first usable update took 93 s, and then 57 s.

## What was wrong, in the order found

| Cause | Evidence | Change | Headline to usable |
|---|---|---|---|
| There was a key range for every two threads, 512, and every owner fetched from every sender. | 38,823 connections on one machine; 6,712 "fell silent" on it; 30 to 41 GB moved | At most 64 workers own ranges, always the same ones | 8.9 s and 7.5 s, 4.0 GB |
| Summaries of 20 million keys went to 512 senders, and stopped no row. They had been weighed against the rows of a whole run to exact. | 14 GB moved by `margin_share_by_region` | They must be smaller than the round at hand | Not measured again |

## What is left

7.5 s for one query on an idle cluster is a miss, and 200 analysts would swamp it. Queries that do not join the
tariffs take 0.2 to 2 s on the same cluster. The shape is wrong for this join:

- The whole of the tariffs is shuffled by every query.
- Each owner returns 2 KB of margins for each of 20,000 groups, where a lookup returns 84 bytes.
- A shuffled query cannot be focused.

The tariffs are sharded by their key, so the right shape is a lookup that sends a slice's distinct keys to their
partitions' holders and gets the rows back. It is not built. Where a machine runs one large worker, raising the
cache limit would also do: the index takes about 28 bytes a row. With 16 workers in 16 GB it did not fit.
