# Orders by value, and the strata that are to follow

## The problem

At 200 million events the headline needs 1.5 million rows, which the roofline reads in 4 ms. It took 320 core-ms, since it picked 3.3 million out of about 26 million, and visited every segment for them.
A question about one lane searched 15 million rows for 50,000. Asking for the 500 largest lanes cost a whole scan. [Excerpts](excerpts.md) had not mended that: they put their rows back in order, at 34 ns each.

## Options

| Option | Outcome |
|---|---|
| A second dealt order, by busy value and at random within each, with a design of its own | Simulated: 1.5 million rows, covering 96.3%. Not built first. Every holder must name the same rows, so it needs a mark in the catalog, and a worker that lacks the order must sort the whole segment before it reads a row. An even round would touch a page of every value. And it needs the whole coverage table again. |
| One window of each value's rows, at a random offset | Dropped on paper. Where one segment has the variance and half is read, a stored deal leaves about three degrees of freedom, so repeats on it would not cover. |
| **A stable sort of the dealt order** | Chosen. A slice is a range of dealt places, so its rows of one value are one range of the sort. The sample and its labels stay what they were. |

The last makes the order a worker's own cache. It needs no mark, no plan and no new argument for coverage, a segment that lacks it is searched beside one that has it, and a hedged task gives the same reply.
The tests resume a query from tokens that it gave before there was an order, and require the same bounds to nine digits.

Its price is a column of places, and ranges that are short: the slices are still those of every segment. So a whole round of one partition is one batch, and a page is unpacked once for all its strides.

All values are sorted, and not only the busiest. A rare lane then costs no search either, and a value that is busy only elsewhere needs no second thought.

## What it gains

`tests/bench_by_value.py`, on one stored deal of 100 million events in 262 segments, with four workers on three cores. Each figure is the mean of eight seeds, in core-ms of all nodes, and the runs were taken in turns.
Both builds take [rows as squares](the-way-to-exact.md). They were fully optimised only in the crates that scan, and the host's load fell from 124 to 48 meanwhile. **Believe no gap under a quarter.**

| | Searched | Ordered | Rows counted as read, in millions |
|---|---|---|---|
| The headline, to usable | 312, 260, 305 | 252, 241, 200 | 2.9 in both |
| Its 500 largest lanes, to 5% | 826, 831, 889 | 665, 700, 565 | 57, which is all, and 8.4 |
| One lane, to usable | 86, 120, 119 | 115, 122, 94 | 11.4, and 13.4 of which 0.12 are decoded |
| One lane, to exact | 205, 188, 180 | 132, 163, 104 | |
| By customer, to usable. The budget had no room for this order, so it shows the noise. | 171, 153, 150 | 175, 169, 114 | 1.2 in both |

**So the search is gone, and the gain is a fifth to a third, where five times was hoped for.** The 500 lanes were to take 250 core-ms at twice this size, and that is missed.
At this size the twentieth lane needs a fifth to a half of its rows, so the search was cheap. It grows with the table until about 26 million rows, and the order has not been timed on a larger one.

The order by lane and the dealt columns together took three quarters of what the tables do, and so all that orders may. Orders do not give way to side files that are wanted later.

Without rows as squares, the first build was no quicker than the search: 410 against 366, one run each. A stride has 32 squares in each segment, so a value's rows came in pieces of one to three. Questions of 32 to 1,023 groups still pay that.

### What stands between it and the roofline

| Question | Where the CPU goes |
|---|---|
| The headline | No function has over 8%, which is the walk through the places. A fifth is the coordinator and the network's threads. Its first round, with 20,000 groups, is unchanged. It reads 2.9 million rows for the 1.5 that it needs, since each value still goes twice as far as it seems to need. |
| 500 lanes | A sixth is that walk. A row costs about 55 ns, since each lane has under a page in a segment. It reads 8.4 million rows where 2 would do with each lane's own range (step 1 below). |
| One lane | Nothing has over 3%. Its three rounds each visit 262 segments, for 90 rows in each (step 2). |

## Dealing at the load

A table was dealt only after five queries, so whatever workers had learnt of its stored order was learnt again. At 4 billion events that laid a join out twice. A table of 32 million rows with a shard key is now dealt within a second of its load.
With that and the orders, the mix at 100 million events took 23.7 times less CPU than DuckDB to usable, and 9.4 to exact, against aims of 27 and 10. That is one run of the lightly optimised build on a loaded host,
so it cannot be set beside the 21 and 9.7 of [a release build](one-engine/sampler.md#why-the-mix-still-misses). What dealing costs a table that is asked only one question was not measured.

## What was checked, and what was not

- Bounds are the same to nine digits with the order as without: in runs and in small steps, by integers and texts, with a mask, outliers, a small load and a partner in side files (`dealt/by_value.rs`).
- At 100 million events, one lane's exact answer equalled that from the stored order, after an `UPDATE` of its quotes and a `DELETE` of its events too.
- The tests of AA01 and of large samples pass, but their layout is fixed, so they meet no order. The whole coverage table was not run.
- A focus on hundreds of groups is the same estimator as one on twenty, but its coverage at the stop has not been measured. No fault scenario waits for an order, and none was timed on a cold disk.

## Wrong guesses

- **The search was taken for most of a focused round.** Once it was gone, short pieces and visits to segments cost nearly as much.
- The first request for 500 lanes still ended in a plain scan, since a focus that spans most pairs was priced as a search.
- One lane by its kind of quote was focused on the kind in its third round, and so searched 3 million rows again. A query whose filter is found by value is no longer focused on another column.

## What is to follow

The order is the layout that the remaining steps need. Each changes the sample or its bounds, so each must pass the coverage table, repeats on one deal and the tests of [AA01](bugs/aa01-rows-that-follow-the-stored-order.md).

**1. A range for each value.** A small lane's interval is mostly its bound, which is the table's. The index can keep each stretch's least and greatest ordinary value for every ordered column, and a reply can carry them
for the groups in focus. Three things make it more than that. A partner's column changes under the order, so its ranges belong to a version, as its outliers do. A replay must repeat an update, so a worker that lacks the order
must work the same ranges out by a pass, or the token must say which segments had them. And a lane's own outliers widen its range, unless they get classes of their own: that was worth a fifth of the rows in the simulation.

**2. Slices that are not in every segment.** A round still costs something for each segment, and each value's part of a slice is under a page once segments are thousands. Where the shard key is unique or absent,
the segments of one band of time are random deals of that band. A run can then be a long range of a *few* segments: lay a band's segments end to end, over all partitions, and cut that line into runs. An even round then opens
a fixed number of segments at any size, and the sort by value serves it as it does now, since a run is still a range of dealt places. What it takes:

- Bands, and not partitions, become the strata. A pair's two slices lie on different workers, so the variance must be taken over rows, or over runs whose totals travel.
- A shard key's hash is an order that users can see, and that a query can name, so partitions are *not* a shuffle in the sense of [the design](../docs/estimator.md#1-the-design-design). A pilot made by a `LIMIT` lies in one partition.
  So either every partition stays in every round, and only its segments are drawn, or the deal must cross partitions, which is a copy. The first is sound today only if bands are strata, which leaves nothing to draw.
  **This is the open question of the design**, and the simulation, which shuffled each month whole, did not meet it.
- What is sound without it: fewer and larger segments, since a partition needs only a few bands; and one dealt order over several neighbouring bands of a partition, whose side files span them. A visit is then paid for each
  such span, and loads still empty nothing, since a new segment stays apart until its span is dealt again.
- Outliers are listed for each segment, so they too must be kept by span, or the visits stay.
- A partition from which nothing was drawn must still be in reach before an update narrows.

**3. Columns of a partner that every worker keeps.** Those have no file, and any change to the partner gives them a new version. The order must be of the column as it was, with the rows whose partner has since changed left out as
holes, and searched apart. The same would serve a side file that must be patched, whose segment is searched today.

**4. Room.** An order should give way to a dealt column or a join's side file, which gain more. And the first dealing of a very large table is still paid inside urgent rounds, where it could be made in the background as orders are.

**5. What is then needless.** The index of busy values in `storage/excerpt`, for dealt tables. It is kept, since `--layout fixed` has no order, and a table with no key and no join is never dealt. Excerpts of outliers stay in use.

## Coverage with 500 groups in focus

One check by a model that did not write this, on a release build. The table had 34 million rows in 3,000 lanes of very uneven size, with a long-tailed value, and was dealt once at its load.
After eight askings, a mean by lane ran to `"until": 0.05, "largest": 500` with 150 seeds. The intervals at the stop held 96.3% of the time in lanes 1 to 20, 96.8% up to 100, 97.8% up to 500 and 99.8% beyond.
The worst single lane held in 139 of 150. It is one query on one deal, and no substitute for the coverage table.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Orders by value

A question about the largest lanes, or about one customer, wants a few rows of every page. So a worker keeps a dealt table's columns once more, ordered by a column that
three queries have searched. Each value's rows then lie together, and are read with no search.

```
> EXPLAIN ANALYZE SELECT e.lane_id, AVG(e.revenue - q.cost) FROM shipment_events e JOIN carrier_quotes q ...
e: 3038894 rows read from 262 segments, 2808678 passed its filters (92.42%), 2819588 found by value
```

| | |
|---|---|
| What it serves | [Focused rounds](../docs/architecture.md#one-query), and a filter with `=` or an `IN` list of up to 1,024 values, on the way to exact too. With `largest`, up to 1,024 groups are each read at their own rate. |
| When it is of no use | Where a round reaches only a few pages of each segment, as it does among billions of rows. Those are searched, which is quicker, and no order is made for them. |
| Which columns | Integers, dates and short texts that have 32 values or more in a segment, and two rows for each. They may be the table's own, or a partner's that lie in [side files](../docs/layouts.md#side-files). |
| When it is made | In the background, a segment at a time, until a second after the worker's last task of a dealt table. No query or write waits for it. |
| What it takes | As much as the dealt columns that those queries read, and two or three bytes a row for its index. Orders are made only while all side files stay within three quarters of [their budget](side-files.md#what-they-take). They do not give way to other files while they are in use. `SHOW PROJECTIONS` counts them with the dealt table. |
| What changes it | Nothing but its segment's end, or a day with no use. Deleted rows are skipped, and a new segment is searched until it has its own. So is a segment whose partner's side files must be patched. |

The order is a stable sort of the dealt one, so **the sample, the intervals and the answer are the same with it as without**.
No order is by a column of a partner that every worker keeps, and a shuffled join uses no order. [The journal](orders-by-value.md) has the figures, and what is to follow.
