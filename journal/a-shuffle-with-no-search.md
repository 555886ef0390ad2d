# A many-to-many join whose cost does not follow the table

## The problem

`price_against_market` took 24 to 38 core-s to be usable at 4 billion events, where about 15 million rows are enough. Four things grew with the table or the cluster.

1. The keys of all the quotes' outliers went to every worker, and the events' whole window was searched for them. A new date or a load changed the keys, and so voided the search.
2. The first round read up to 16 million events, and the right side was read whole if it was within four times that.
3. The number of ranges followed the tables. Each takes a block from every partition, so a sample travelled in blocks of a few rows.
4. A sampled right side was read row by row.

## What was chosen

**Outliers weigh their keys.** They are sampled in proportion to their size, so their classes give each key's weight, as they already did on the left. A side that is read
whole has no classes, so its outliers' keys are then listed once, for the coordinator alone. The bound is wider by at most the largest outlier's size, which
costs a number of rows that does not depend on the table. So the search stays where the table is smaller than that, or the size has no bound.

Not built: labelling a plain scan's rows by class, which cuts its runs at every outlier; and deciding by the survey, which cannot see a key with 0.03% of the rows.

**Small first rounds, and a restart.** Both sides lie in runs, and a large join begins with 16 ranges. When it needs more, or its right side is to be finished,
it reads its samples again as a new run. That needs no protocol for moving ranges.

**One pass at the owner.** A folded side was hashed to fold it, again to index it, and on the left once more to weigh it. It is hashed once.
Matches are summed by group and mark before they reach the margins, whose cells of outliers were a linked list of thousands.

**A bitmap of the stored time** sifts events for `one_carriers_market`, where `date_trunc` and a hash took 30% of the CPU.

## Figures

Core-seconds of all nodes. Four workers on four cores of a machine with a load over 100, one copy, `--layout fixed`, and a new date for each seed. The old build was fully
optimised, and the new one only in its kernels. Rows marked \* were run alternately, three times with two seeds, and the new build there also has that day's changes to other kernels.

| 100 million events by own key | Before | After |
|---|---|---|
| `price_against_market`, usable \* | 1.21 to 2.02 | 0.77 to 1.36 |
| The same, exact \* | 2.35 to 2.57 | 1.45 to 2.07 |
| `one_carriers_market` over three years, exact \* | 1.00 to 1.30 | 0.45 to 0.95 |
| All events against all events of their lane and day, usable | 78 to 83, for 119 million rows | 11 to 15, for 38 to 50 million |
| 20 million events by join key: `price_against_market` over three years, usable \* | 1.47 to 2.59 | 1.64 to 1.90 |

The changes were built together, so their gains were not measured apart. Nothing was run at billions of events.

## Wrong guesses, and what is left

- I expected the owner's rewrite to make a row four times cheaper. With the right side whole it gained nothing that could be measured. The profile is flat: scanning 15%,
  splitting and packing 20%, the network's threads 15%, folding 15%, and probing 30%, most of it cache misses. Ranges were then cut from 512,000 right rows to 192,000.
- A tiny first round of two samples made *small* joins dearer: 2.2 core-s against 1.6 at 20 million events. The next round aimed as if the right side would stay a sample.
  The aim now allows for finishing it, and a small one is read at once. With that limit at 3 million rows, one of 7.4 million was sampled for three rounds and then
  finished, in 5.0 core-s against 3.0 to 4.1 before. So the limit is 12 million.
- I turned off the filters of two samples for a folded right side, taking its keys for most of its rows. A side that is folded by a long text is not like that, as a test showed.
- Ten lanes make about nine tenths of the pairs from a quarter of the rows. Sampling keys by their fan-out would drop most rows at their senders. That is the next large gain.
- The 64 owners stay. At 40 billion events the exact answer joins 2.5 billion rows, which at 200 ns each is 8 core-s for each owner, in the background. More would add a pull from every sender.
- The broadcast side of `one_carriers_market` is still a scan of the quotes' window.
- [Small steps](bugs/a-shuffled-join-in-small-steps.md) cost what they did: 3.8 core-s against 4.1 for 128 rounds. A third is the network's threads, and every meeting lists every earlier block.
  The cure is to join several rounds in one stage, with the round in the mark's spare bits.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### A shuffled ripple

A right side of up to 12 million rows, and a quarter of the left's, is read whole at once. A larger one is sampled, and is finished only once that costs no more than a few times the left's sample, or on the way to exact.
So the rows before a usable answer depend on how much the values vary, and not on the tables' size. Nothing is built or kept for later queries, so no load or correction outdates anything.

- **Rows are summed by key at their owners**, where the measures are sums of products of one-sided terms. A sender sums them too if that halves them, or if a key is hot.
- **Keys that are integers or dates are not hashed**, if the ranges of the right side's multiply to 2³¹ values or fewer. Each has a *cell* in an array with an axis for each column. Senders then always sum their rows by cell, and
  leave out the left rows that lie outside the array. An owner indexes its share of the cells in an array, unless that would be mostly empty or a hot key is split.
- **A query that is usable ends with a plain scan**, if that is soon over and under half of its left side is read. The owners keep what they have of the right side. Left rows then carry no trace of their slices, and are summed by key before they are joined.
- **A right side's outliers add to the weight of their keys.** The left table is searched for the rows that join them only if it has under 16,000 rows for each time that
  the largest exceeds an ordinary row. It is also searched, whatever its size, if that is over 16,000 times, or if a third table makes the outliers.
- **A large join's samples have 16 owners.** It goes on with more once they outgrow those, or on the way to exact, and reads the samples again for that.
  It then has at least one for every 8 million right rows, as far as there are workers.
- **A worker that lacks memory, or a disk to spill to, is passed over.** If the others lack it too, the join waits: a second for every 10 million rows of its inputs, and five minutes at most. Then it goes on without estimates.
- **An owner that is late is hedged.** Its range is also given to a neighbour, who pulls the same blocks, and the first reply counts. Workers that are known to be slow own nothing.
- **The right side is read in long runs** unless it has joins of its own, or both tables may have the same values of their shard keys. It is then read in blocks of up to 8 rows, which costs more. So it is wherever [its rows must be scattered](../docs/estimator.md#1-the-design-design).

### Key filters

A Bloom filter of one side's keys keeps the other side's rows at home if they have no partner. None is sent until it is expected to pay.

| Shape | The filter holds | Sent when |
|---|---|---|
| broadcast | Each integer key by itself, as a bitmap where its values lie close. A key such as `date_trunc('minute', t)` is tested on the stored `t`. | Always, with the rows. A test that half the rows pass is dropped. |
| partitioned lookup | A range's keys | The keys that were sent in vain have cost as much as it will |
| shuffled, while both sides are sampled | The keys that both samples have. Owners are sent the keys first, and rows that fail wait for a later round. | It and all before it cost under three quarters of moving the rows |
| shuffled, once the right side is whole | That side's keys, and the left sample's | A sample of each side's keys says that it saves more than it costs |

No filter changes an estimate, or narrows an interval.

### Memory and traffic

`--shuffle-memory` is for all of a worker's shuffles together, and is a quarter of its memory by default. Blocks that do
not fit spill, a large right side is joined in portions, and jobs wait their turn. Three things are not reserved ahead:
the pages that a sender has on the wire, totals of more than 16 MiB, and the other joins of the same query. A hot key's rows are split among the owners.

Each range of keys has a filter of its own, and up to 512 keys are listed exactly. Left and anti joins keep every left row, so only their right side can be filtered.

`make bench-joins` measures what each shape moves, and checks each answer against DuckDB. [The results](checks/results-up-to-2fd20bee.md#not-measured-on-this-engine) have its targets.
