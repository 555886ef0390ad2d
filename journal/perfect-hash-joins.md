# Perfect hash joins

## The problem

With 400 million events sharded by their own key, the headline took 30.5 core-seconds to be exact, and DuckDB 37.7. That met the
target by too little, and runs to exact are most of what 200 analysts cost. In the profile two thirds was the joins:

| | Share |
|---|---|
| Taking partners' columns, at the owner, from the reply and from the tariffs | 26% |
| Finding keys in an index | 11% |
| Packing, opening and joining up parcels | 15% |

A probe waited for memory once for its key, and once for each column.

## Options

| Option | Outcome |
|---|---|
| Fold rows by key before probing | Not built. A segment's 390,000 events belong to 1.3 million quotes, so few would merge. |
| Join the tariffs to the quotes before those are indexed | Not built. It saves one probe, but makes an index for each pair of tables, and outliers could no longer be traced through it. |
| Packed records in the index, and parcels on the wire as before | By the profile it saves a quarter. It is what a range with a column of text does. |
| **Packed records in the index and on the wire** | `f3a5cec`. The task asks in a format that holds every range's values, puts the records in the order of its rows, and unpacks each column in one pass. |

The same table serves a hash lookup and a broadcast. A quote's cost and tariff take 6 bytes, where they took 28.

## The result

400 million events, six workers, `--layout fixed`, on a host with a load of 50 to 300. These are the queries and the verdicts of the acceptance check, with three fixed draws of the literals.
DuckDB was timed once, with 16 threads. Each figure is the median of three, after a cold asking. "Before" is `f8a2a62` as it stood before it was rebased, and "after" is `a8aba28` likewise, so
what lies between includes faster sums too.

| Layout | Mix, less CPU than DuckDB: to usable | To exact | Headline, core-seconds: DuckDB | Usable | Exact | Usable, cold |
|---|---|---|---|---|---|---|
| by own key, before | 19.8x | 1.22x | 37.7 | 1.65 | 30.5 | 12.4 |
| by own key | 25.0x | 1.88x | 37.7 | 1.34 | 18.7 | 4.9 |
| by business key, at `f3a5cec` | 20.6x | 2.20x | 37.7 | 1.45 | 15.4 | 7.0 |
| undeclared | 25.9x | 1.86x | 37.7 | 1.26 | 19.7 | 5.6 |
| by join key | 14.9x | 6.13x | 37.7 | 2.13 | 5.7 | 3.8 |

A cold asking builds the index, and searches the events for the outliers' keys. A fifth of it went on joining up a whole partition only to take it apart by range,
so partitions are now split as they are read.

**The 200 analysts under faults failed by business key**, at `f3a5cec`: 2.7 queries a second, and nearly half timed out. The host had a load of 130 and ran out of memory, and each worker
got about 0.55 of a core, where the mix needs 13 cores in all. So that run says nothing of the target. The intervals of the answers that came covered 96% or more. Asked one at a time on the same host,
the headline took 0.7 s when calm, 2.2 s just after an owner was paused, 1.2 s after one was killed, and 2.0 s after it came back.

**They failed by own key too**, with the later build: a p99 of 48 s, at 5.1 queries a second. Every exact answer was right, and the intervals covered 95.9% or more. The waits followed the host's load:
the p99 was 0.9 s in the first minute, at a load of 40, a minute at 150, and 8 s at 70. Six headline queries failed for want of memory, with nodes held to 8,000 MiB on a crowded host. About
fifteen attempts were made on the exact-only path by queries that had been refused memory, which costs far more just when there is least to spare. The target is unmet until it is run on a quiet host.

## Which shapes stay

Each was asked to justify itself, by [the same query forced into each](checks/what-joins-moved.md#the-shapes-of-an-unaligned-join).

- **The shuffle stays**, for sides with many rows for a key. `price_against_market` is usable in 3.0 core-seconds with it, and 4.8 by a partitioned
  lookup, whose folded side must be read whole by every query. For a unique key it loses by up to 20 times where the index can be kept, and wins by up to two where a filter prevents that. The planner takes it there only if the side is too large to index.
- **Seeking keys in a copy is no longer a choice.** It takes more CPU than a partitioned lookup at every size, though it moves less. The code stays for one case: an index lookup whose key turns out to repeat.
- **The index lookup stays**, though a perfect hash table is more general. It can be filled by tasks that are stopped half way, and inherited across a load, which
  [large dimensions needed](a-lookup-too-large-to-cache.md). Giving the perfect table those two would retire it, and is not done.
