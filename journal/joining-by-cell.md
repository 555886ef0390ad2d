# The many-to-many join at scale: portions, cells and a plain scan

## The problem

`price_against_market` cost 1.1 core-s to exact at 100 million events, but 150 to 230 at 4 billion on 40 workers, which is three to five times more for each row.
At 9 billion on 1,000 workers it took one to three minutes. And one date literal turned its shuffle of 10 MiB into a broadcast of 1,330 MiB on 128 workers.

## Why a row cost more on more workers

An owner indexes its right side in *portions* that fit its memory, and looks every left row up in each. It goes by the size that each block states.
A block is a slice of the rows that its sender had waiting, and Arrow charges a slice of texts for the whole buffer. So with 32 ranges, the two values of `kind` were charged
512 bytes a row in place of 16, and a row seemed to need 1,700 bytes in an index, where 180 were meant.

By arithmetic, a portion then held about 80,000 entries on the 40 workers, and 23,000 on the 1,000, which have 2.3 GiB each. That is some 20 and over 100 portions for each range.
So many did not fit what a worker keeps between rounds either, and were built again in every round. The bound on unread rows adds up the heaviest key of each portion, so intervals were wider too.

It shows on one host with 32 workers and `--shuffle-memory 96`, which is about as tight for 100 million events: see the figures. On a few workers with their usual memory it never showed, which is why no profile had it.

**Wrong guesses.** Hot keys at their owners: at 4 billion events the fullest range had 1.05 times the mean. A fall to the exact-only path: that would list 10¹² pairs, and not end in minutes.
**Not explained:** why only two of the 1,000 workers were busy. Every round waits for its slowest owner, and on 40 workers one owner had twice the mean CPU. That fits, but nothing was run at 1,000.

## What was built

| Change | Why |
|---|---|
| A block is charged for its own rows | The cause above. |
| Keys that are integers or dates in short ranges are numbered by their *cell* | Probing a hash table took 30 ns a row, nearly all cache misses. An owner's cells have no gaps, so it indexes an array, in which a day's busy lanes are neighbours. |
| Senders sum by cell, in an array of 32,768 slots that forgets | A hash fold paid only where it halved the rows. |
| Owners sum unmarked left rows by key before joining | Pairs were listed for each row, and now are for each key. This holds for keys of any type. |
| A usable join ends with a plain scan of its left side | Rows that are marked with their slice can hardly be merged, and every round but the last had them. The right side stays at its owners. |
| A broadcast is priced as bytes times readers | [The rule](measuring-before-planning.md#how-a-shape-is-chosen). A side that is folded counts once for each partition, since only its readers merge it. |

**Not built: one array of all cells at each sender.** A partition's month has about 140,000 passing rows over 600,000 cells, at 4 billion events and at 40 billion alike, since partitions grow with the data.
By the lanes' Zipf law those fill 58,000 cells. So summing leaves 40% of the rows at best, and a whole array would cost more to clear and search than its rows do to add.
Summing across a worker's partitions would leave 30%, but a block would then no longer be a function of one partition, which retries rely on.

## Figures

Core-seconds of all nodes, for the last year of 100 million events by own key, asked from 1 April. Both builds are of the `quick` profile, and ran in turn on ten cores of a busy host.
Each figure is the median of five seeds, or of three on 32 workers.

| Cluster | To usable, before | After | To exact, before | After |
|---|---|---|---|---|
| 3 workers, 32 partitions, dealt | 0.70, 0.63, 0.66 | 0.58, 0.57, 0.61 | 1.21, 1.23, 1.29 | 0.97, 1.00, 1.03 |
| 2 workers, 4 partitions, dealt | 0.60, 0.58 | 0.53, 0.49 | 1.21, 1.20 | 0.83, 0.81 |
| 32 workers with `--shuffle-memory 96`, 4 partitions, `--layout fixed` | 1.91, 1.96 | 1.13, 1.28 | 6.5, 7.4 | 2.5, 2.5 |

**The aim of 0.5 to exact is missed, and little was gained to usable.** At this size the whole right side is read first, which is over half of that.
The first two rows have one portion and, as a rule, no plain scan, so they show what cells and summing by key gain together. The third has every change, which were not timed apart.
Nothing was run at 4 billion events. The second row, times 40, would be about 33 core-s there, where the aim is 20.

A join that lists 100 million pairs of floats cost 4.7 core-s before and 5.3 after, in one run of each on crowded cores. It gains nothing from any of this.
The broadcast's price is checked by its plans only: its constants come from the one case above.

**The intervals are unchanged.** In the first of those clusters, over 900 seeds, the interval at which the query stops held the truth 872 and 858 times for the two groups, in the old build and the new alike.
Seventeen shuffled cases of the coverage table ran 60 times each, and no entry was under 96.7%. One more, which lists pairs of floats, was cut off for time, and with it the table's verdict.
In eight runs a worker of four was killed just after the answer was usable, as the plain scan began. All ended exact, with no notice.

## What failed on the way

- The first fold by cell gained nothing: 1.35 core-s against 1.20. Its loop stored to an address that depended on the row before, and took 17 ns a row. With tags in the slots it takes about 9, most of it waiting for the slot.
- Merging busy keys left more of the shipped rows without a partner, which set off key filters that let 61% through. They took a tenth of the CPU to save 2 MB. Sums by cell now get a filter only if it stops three quarters.
- Changing to a plain scan *before* the answer is usable, as scattered rounds of one table do, is left out. That rule takes a row's cost for scattering, and a shuffled row costs as much in either way.

## What stands in the way

Shares of the CPU to exact, at 100 million events in 4 partitions, where senders merge as much as at 4 billion:

| Share | Where | What to try |
|---|---|---|
| 17% | Scanning | This is the floor: 0.15 core-s. |
| 18% | Summing by cell | Texts as codes from the scan. The scan pushes the slots out of the core's cache. |
| 16% | Routing and packing | A block of places and sums, with no key columns and no Arrow arrays. |
| 16% | The network's threads | Fewer copies of a page. |
| 13% | Indexing the right side | It is mostly for each key, so it shrinks with size. |
| 15% | Joining | Half is listing the pairs of marked rows. |

An owner joins on one thread, and there are 32 owners until the right side has 256 million rows. On 1,000 workers of 2.3 GiB a range should still take two or three portions.
`one_carriers_market` was only profiled: it takes 0.13 core-s at 100 million events, of which 43% is decoding each event's time and testing it against the bitmap.
