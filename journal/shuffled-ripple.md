# The shuffled ripple join

## The problem

Two large tables are joined on a key that neither is sharded by. Reading one whole before the first estimate
takes too long, and sending it to every worker takes too much memory.

## The design

This is the first design. [The second](shuffle-second-design.md) keeps its outline, and changed most of its parts.

Both sides are sampled, in independent orders, so what has been read is a rectangle in the grid of slices.
*Senders* read slices into *parcels*, one for each range of the key's hash, and shelve them. Each round, the
*owner* of a range fetches its new parcels and joins only the new border. Variance comes from the rectangle's
margins. The smaller side is read faster, and once it is whole the join is a lookup: owners index it once, send
summaries of its keys to the senders, and keep no left row. Summaries wait until then, because a summary of a sample
could discard a row whose partner comes later.

Sending and meeting are pure. A lost owner costs fetching one range again, and a lost sender costs reading its
slices again on another copy. Shelves spill to unnamed files, and a spilled parcel is used like any other.

All figures are from `tests/bench_joins.py`'s data: 40 million events and six workers, on a crowded machine.

## Lookup or shuffle

Measured again on the second design, with sought lookups. [what joins moved](checks/what-joins-moved.md) has a later run in full. CPU
seconds to reach 1%, and to exact:

| Right rows after the filter | Cached | Gathered | Sought | Shuffled |
|---|---|---|---|---|
| 300,000 | **0.13, 1.8** | 0.26, 2.0 | 0.70, 13 | 0.43, 3.7 |
| 1,000,000 | **0.16, 2.4** | 0.50, 2.4 | 1.03, 20 | 0.62, 7.0 |
| 3,000,000 | **0.20, 3.5** | 1.97, 5.4 | 0.99, 18 | 0.80, 11 |
| 12,000,000 | too large | 8.97, 13 | **2.38**, 49 | 4.98, 17 |
| 300,000 of 3,000,000 | **0.27, 2.1** | 0.75, 2.2 | 2.41, 22 | 0.90, 3.7 |
| 30,000 of 3,000,000 | 1.34, 2.5 | **0.35, 0.7** | 7.16, 13 | 1.52, 2.3 |
| 1,200,000 of 12,000,000 | too large | **1.05, 3.4** | 3.87, 33 | 1.49, 3.8 |

The planner's rule, in `plan/online/chain.rs`:

1. **Cache whatever fits**: 8 million rows or 256 MiB. The exception is new: a filter that leaves 2% or less, and no
   more than 30,000 rows, is gathered. That took a quarter of the CPU.
2. **Gather up to 300,000 rows.** It costs 12 bytes a row for each worker, all sent by the coordinator, and with six
   workers that passes the shuffle's bytes at about 300,000. It takes less CPU up to a million rows, but only by a fifth
   to a third, for four or five times the bytes, and both grow with the workers. So the limit stays.
3. **Seek** what is larger, if it is sharded by the key. Seeking costs by the left row and a shuffle by the right row, so
   seeking is first to a usable answer on a large side, though last to the exact one.
4. **But shuffle it if its filters leave a quarter or less**, and no more than 4 million rows. This is new too. Each
   left row is sought and then dropped, where a shuffle drops it unsent: 2.6 times the CPU to 1%, and 6 to 9 to exact.
5. **Shuffle** the rest.

The limits of 2%, a quarter and 4 million lie between measured points, and all points are of six workers.

## Keep state at the owners, or get it again

Built four ways in d4fc904; the losers went in 8359feb. One run each to exact, with 10 million right rows:

| Between rounds, keep | CPU, s | MB moved |
|---|---|---|
| **Parcels at the owners, and the index of a whole right side** | 19.7 | 876 |
| Parcels at the owners | 24.4 | 876 |
| Parcels at the senders only: fetch again | 30.0 | 1,675 |
| Nothing: read again | 25.7 | 1,352 |

Reading again came out under fetching again, though it does more. The trial sent again from another copy and left
the first parcels on their shelves, so more of them were local: it flatters that option.

With 2 million right rows and three rounds, all four were within 15%. To 1%, which takes one or two rounds, they
were level in CPU. So state pays only on the way to exact, and in proportion to rounds times the right side. That
product grows with the square of the data, so owners keep it. Since fetching again is also how a lost owner
recovers, the loser remains as the fallback.

## What measuring and testing found

| Symptom | Cause | Mended by |
|---|---|---|
| A query at 1.9% went straight to 0.27%, reading four times the left side | Pacing assumed that error falls with one side. While both grow, matches grow as the square. | The left side aims at the geometric mean (c16cc14). To 1%: 8.6 s and 268 MB became 3.4 s and 135 MB. |
| Summaries saved bytes but little CPU | Rows were packed and shelved, then unpacked and sifted. | Senders sift as they read (e5e5fbb). With 10% partners, to exact: 9.1 s became 3.7 s. |
| A right side of 1,000 rows was sampled to the last round, so 96% of the left went unsifted | A folded side was sized by its whole table. | It is sized by what its filters leave, and then by what was seen. |
| By reading: a dropped summary went on being asked | Senders kept it. | Each request says whether to sift. |
| By reading: rounds could shrink without end | Indexing the right side counted as a cost for each left row. | Pacing counts only what grows with the round. |
| Sharded by lane, no lane had an interval until 95% was read | One lane is in one partition, which had 16 pairs. | 256 pairs, where a group is one large shard key. |

Two tests were wrong at first. The fault tests waited for the right side to be whole, which under `max_step` happens
only in the last round; they now use an outer join for that phase. The test of balance counted bytes by worker, and
failed when a slow worker's range moved to its neighbour; it now counts by range, and the benchmark by worker.

## Still open

- While both sides are sampled, each round reopens every parcel so far. That is fine for a few rounds that grow,
  and slow for the hundreds that a small `max_step` asks for.
- A query has one shuffled join. A second large side that is neither aligned nor sought is gathered, and past 50 million
  rows the query has no estimates. Percentiles and distinct keys are never shuffled, and have the same limit.
- An owner that waits for memory looks like a straggler. On an overloaded machine, eight queries at once in 256 MiB
  moved twice their bytes, as ranges went to other owners.
- An owner pulls each range from each sender separately. One pull for all of its ranges would allow small ranges in a
  large cluster.
