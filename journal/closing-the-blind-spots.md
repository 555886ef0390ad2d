# Closing the blind spots

## The problem

[Four cases](checks/blind-spots.md) were known to cover less than 95%, and were left because their mends looked too dear on paper.
An interval that covers less than it states is a wrong answer, so this time each mend was built behind a switch and measured.
**The paper was mostly wrong.** Only the worst of a group's [strangers](strangers.md) counts, and those that it already had
were nearly as large as the new ones.

Each case was also varied, to see whether a mend closed the kind or only the example. That found six more.

"Before" is a build from before `e1e220c`, and each figure is the worst moment of the worst column, in 300 runs.

| Case | Before | After (`e1e220c`) |
|---|---|---|
| A hot key that varies more than its group, but less than its table | 92.3% | 100% |
| *New:* the same in a difference, or under a FILTER | 86.5% | 97.5% |
| *New:* a steady hot key that is unlike its group, under a WHERE | 63.3%, of the 30 runs that spoke early | 95.5% |
| Keys with 3 rows in each of 16 loads at once | 89.1% | 98.1% (`0caa423`, 200 runs) |
| *New:* a key of 32 rows in a single load | 89.7% | 99.0% (the same) |
| *New:* that, among too many such keys to set aside | 91.2% | 93.5%, and 99.0% at `0caa423` |
| A difference that is extreme in one group of 100, within a table or across two | 0% | 98.8% |
| *New:* the same, of a value beyond the 99th percentile | 0% | 97.5% |
| An extreme partner of 40 extreme rows and 4 ordinary ones | 0% | 100% |
| *New:* the same, with the 4 in one group of 100 | 0% | 100% |
| *Left:* keys with 1 row in each of 30 loads at once | 88.3% | 88.0% (`0caa423`, 200 runs) |

## The mends

**A hot key.** A load had recorded a key's deviation only if it was twice its table's. Recording it always cost nothing that
could be measured, but no figure from a load survives the query: a WHERE makes a steady key vary, since a row now adds its
value or nothing. So a hot key may now deviate by half the range of what is summed, which nothing can exceed. A group's hot rows
are guessed from how unequal its pairs are, and chance alone makes that guess grow with the sample. So the workers
report the largest key that they dealt, which caps it, and a table with no hot key pays nothing.

Half the range of a difference *in any combination* would need no figure from the load at all. It took the headline from 9.6% to
11.9% of 400 million events, and margin by region from 6.3% to 9.4%, against 10.0% and 6.3%. So differences keep the load's figure.

**Loads at once were not the cause.** A key of 32 rows in one load did as badly as one of 48 over sixteen. What they share is
that such keys are too rare for the kurtosis of the keys' sizes to notice. But then they are few, and the footers list them already.
Up to 128 of a partition's warm keys are now read in full, within one row in 256. The lists take any key above the median, and
not only those of three times that, so that loads at once add up more. No stored format changed, but segments that were
written earlier have the shorter lists, and no deviation for most hot keys.

Where warm keys are too many, a group allows for two of the largest that is left. The first try gave those any sampled value.
`STDDEV(revenue - cost)` by lane then had no interval at 2 million events, and a test said so. They now keep to the usual values.

**A difference.** Every group allows for any sampled value less any other. With only the usual values paired, the headline went
from 9.5% to 9.7%, and with all of them to 10.8%. The cheaper rule would have left the same hole one step further out.

**An extreme partner** is met only when sampled rows have joined it, and until then every group allows for it in full. Sharing six
such strangers among the groups, as before, covered 39.7% when the ordinary rows were in one group (100 runs).

## What it cost

The share of the driver read at the stop for 1%, as the mean of the same 15 questions and seeds. The larger set is the later half of
800 million events in 256 partitions, and was measured on the switches, without the rule for warm keys that are left.

| | 120 million, before | After | 400 million, before | After |
|---|---|---|---|---|
| Headline | 22.6% | 24.8% | 9.5% | 10.8% |
| Revenue by month | 48.3% | 47.5% | 11.3% | 12.3% |
| Margin by region | 31.2% | 34.6% | 6.3% | 6.3% |
| One lane | 91.7% | 95.0% | 44.0% | 52.7% |
| Top carriers | 17.2% | 17.2% | 8.6% | 8.6% |
| Price against market | 49.2% | 48.7% | 11.3% | 11.7% |

The cost grows with the table, since a small one is largely read anyway. Nothing larger was measured. The machine was too busy
for timings, and a focused query searches more rows than it reads, so its time may grow by more than its share.

A second schema had TPC-H's shape, with 24 million line items, and beside it 26 million sales whose customers have lognormal numbers of rows.

| | Before | After |
|---|---|---|
| Pricing summary | 38.3% | 38.3% |
| Profit by nation | 14.2% | 14.2% |
| Share late by mode | 6.3% | 6.3% |
| Days from order to shipment | 6.3% | 6.7% |
| Days from shipment to receipt, by nation | 12.5% | **18.8%** |
| Sales by segment ("before" is `e1e220c`) | 15.7% | 15.7% |
| Mean sale by segment and channel (the same) | 17.4% | 18.6% |

The days are 15 between two dates that span seven years, and nothing shows that no row pairs the first year with the last.

**The extreme partner is dear where it applies**, which is not in Larkspur's usual layout. With 120 million events sharded by
their own id, so that a charter's events cannot be found:

| | Before | Shared strangers | Each group's own (kept) |
|---|---|---|---|
| Headline | 9.2% | 20.9% | 26.6% |
| Margin by region | 6.3% | 21.9% | 56.3% |

Those are means of 2 to 4 questions. The headline's 26.6% is most of the rows of its 20 lanes, so at a larger size it will
be worse than this ratio. It was kept because that table and one that misleads are the same to every witness that Ballpark has.
The way to win it back is to scan the driver's join key alone for the rows of heavy keys, and read those first. That was not built.

## What was left

A key that stands out in none of its loads can be found only by counting every key over all of a partition's segments. A trial
that did just that, into a table of counters, took 104 ms of CPU for 120 million events with 11.5 million runs of keys, and 664 ms where
every row is a key. Extrapolated to the billion events in the headline's window, that is 0.9 and 5.5 core-seconds, for each set of
segments that a predicate leaves, on each copy, and again after each load or restart. A query cannot tell which loads saw each other,
so every table of many loads would pay. It belongs in upkeep, with a place in the catalog for what it finds, which is a new format.
[It was closed later](the-largest-key.md), another way.
