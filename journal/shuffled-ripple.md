# The shuffled ripple join

## The problem

Two large tables are joined on a key that neither is sharded by. Reading one whole before the first estimate
takes too long, and sending it to every worker takes too much memory.

## The design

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

[docs/joins.md](../docs/joins.md) has the whole table. CPU seconds and MB to reach 1%:

| Right rows after the filter | Cached | Gathered | Shuffled |
|---|---|---|---|
| 30,000 | 0.09, 0.01 | 0.12, 2 | 0.64, 43 |
| 300,000 | 0.28, 2 | 0.29, 22 | 0.82, 48 |
| 3,000,000 | 0.38, 16 | 2.28, 216 | 3.08, 143 |
| 300,000 of 3,000,000 | 0.34, 0.04 | 0.51, 22 | 1.15, 20 |
| 30,000 of 3,000,000 | 1.24, 0.12 | 0.69, 3 | 2.60, 13 |

- **A cached lookup wins whenever it fits**, so memory sets its limit: 8 million rows or 256 MiB. The exception is the
  last row, where a filter passes 1% and gathering takes half the CPU. The planner still caches there.
- **Gathering costs 12 bytes a row for each worker**, all sent by the coordinator. A shuffle's bytes hardly depend on
  the number of workers. Selectivity matters only through the rows that it leaves.
- With six workers, the bytes cross at about a million rows, and gathering still takes less CPU at three million.
  With 300,000 rows they would cross at 13 workers; that is extrapolated.

`GATHERED_ROWS` stays at 300,000, which suits clusters of tens of workers and protects the coordinator's link. On
six, a side somewhat over that pays up to three times the CPU that it needs to. A limit that falls with the number
of workers would mend that, and wants measurements on larger clusters first.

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
- A shuffled row costs five times the CPU of one that is looked up.
- A worker keeps an ended query's parcels for 15 to 30 s, so the next query may spill needlessly.
- With 20 million events sharded by `lane_id`, three of the seven Larkspur queries state no interval before exact:
  `one_lane_spot_or_contract`, `one_carriers_market` and `price_against_market`. Sharded by `event_id`, the first two.
  Exact answers are right in both layouts, and the stated intervals covered 96.7% or more in 60 runs.
