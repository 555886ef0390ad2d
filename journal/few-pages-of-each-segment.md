# Few pages of each segment

## The problem

A usable answer needs about as many rows of any table. Its cost grew with the table all the same: `revenue_by_month` took 10.6 core-s on 400 workers and 0.3 on 40.
The 400 shared one host, which may be much of that: 40 machines with 4 billion events took 0.2 for it, and 0.9 for the headline.
At 40 billion events a query has 55,000 segments, and the headline's whole sample is some 700 rows of each. So what counts is what a round pays for a segment, and how many rounds there are.

One worker of that cluster was imitated on 100 million events in 136 segments that are read. A build that is not kept gave its tasks the slices and the rounds of the real size: 65,536 slices in runs of 256, and a focus on 24 lanes up to 64 pairs.
Such a headline read 20,000 rows for 49 core-ms, which is 20 core-s on 400 workers. Nearly all of it was misses of the processor's caches, and no function had a tenth.

| Part | Share | Why |
|---|---|---|
| Finding rows in the order by value | 55% | Each lane has a page of its own in each column, for one or two rows. |
| Opening, widening and cutting each segment into strata, in each round | 25% | About 25 µs a segment |
| The task itself, and its reply | 20% | |

## What was changed

| Change | Why |
|---|---|
| **The short strides share their two runs.** | Each had two runs of its own, so 64 pairs were 14 ranges of a segment, each on its own page of each column. In a large partition they are now two. Runs were given to each stride when [ranges of a hash](bugs/rows-that-follow-their-positions.md) were read. Since the merge only shuffled rows lie in runs. |
| **An order by value is used, and made, only for a round that reaches many pages of a segment.** | See the next table. The rounds of 40 machines are too short to gain, and had orders written all the same. |
| **Short strides share a batch**, and so do their outliers. | Each batch pays again for each segment. |
| **A round may read spare rows, for half of what it pays for its segments.** | An easy question begins with up to eight times its guess, and a later round goes up to twice as far as seems needed. The values of a focus stop together, since each other stop is one more pass over the segments. Under a few hundred segments it changes next to nothing. Plans whose rows are dear, such as shuffled joins, and those with a `max_step`, have no spare rows. |
| Whether columns are in memory is asked once for a partition, and not again for each batch. The slices that a class of outliers draws are listed once for a partition. | They were 5% and 2%. |
| A plan remembers each column's ordinary range, and the type that arithmetic on two types gives. | DataFusion finds that type by running Arrow's kernel on empty arrays. The two were over a third of planning the headline. |

## When an order by value pays

Core-ms of the workers, with a first round of 9 in each. Two runs of 15 askings, in turns, on a lightly optimised build and a crowded host.

| Pages of each segment that the focused round spans | Searched | By value |
|---|---|---|
| 3 | 18, 17 | 28, 29 |
| 24 | 27, 25 | 33, 33 |
| 95 | 54, 37 | 48, 40 |
| 380 | 111, 107 | 77, 84 |

So an order is wanted from 96 pages and one for each value.

## What it gains

Core-ms of the imitated worker, as the mean of 50 askings. **Each is one run** of a lightly optimised build on a crowded host, and the rounds were set by hand. Neither side has an order by value.

| | Before | After |
|---|---|---|
| The headline, in the same three rounds | 36 | 28 |
| The headline, in the two rounds that spare rows give it | | 19 |
| By month | 11.8 | 7.5 |
| By region | 25.9 | 18.5 |
| One lane | 22.9 | 17.2 |
| A first round alone | 9 | 9 |

At 100 million events, with their own slices, there is **no gain**. These are means of 15 askings, and the last column has the [sectors](bugs/few-blocks-of-one-deal.md) that were added for coverage.

| | Before | After | With sectors |
|---|---|---|---|
| The headline | 140 | 149 | 155 |
| By month | 64 | 65 | 65 |
| By region | 70 | 66 | 73 |
| One lane | 35 | | 45 |
| The top carriers | 49 | 48 | 62 |

`EXPLAIN` of the headline took 11.4 ms of a fully optimised coordinator, and takes 7.8 of a lightly optimised one. The aim was to halve a question's fixed cost, and that is missed.

## Coverage

The coverage table has two new cases, in which a dealt table of 17 million rows is read in the rounds that the engine chooses. Over 800 runs, intervals from pairs held in 95.6% to 96.9%.
Over 60, those that take rows as squares held in 96.6% to 99.5%. The earlier cases of dealt tables pass at 40 to 60 runs. The whole table was not run again.

## What still stands in the way

The roofline for the headline's 1.5 million rows is 4 core-ms in all. The imitation says 7.6 core-s on 400 workers, since every round still visits every segment.

- Each round opens and widens each segment again, for 20 to 25 µs. A task could leave that for the next round.
- Small segments are many segments. What is paid for each falls as they grow.
- An order by value is not used once a partner's side file has a patch. After corrections of the quotes, the headline at 100 million events rose from 149 core-ms to between 260 and 490.
- The coordinator spends 60 to 100 ms on the groups of the top carriers: it hashes their keys, and sorts them for the picks and for the undecided.
- A query is planned a second time to find what it wishes laid out.
- Groups still share one range of values, so a small group's interval is far wider than its error. The [steps toward a range for each](orders-by-value.md#what-is-to-follow) are not taken.
