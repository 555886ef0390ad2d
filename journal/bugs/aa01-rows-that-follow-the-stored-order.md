# Rows that follow the stored order (AA01)

**Found by** a model tester of the estimates.

**How it showed.** Ids that a `LIMIT` picked, `row_number() OVER ()`, or an export that was numbered and loaded again lay in a few slices. Of first intervals,
22% to 39% held.

**The cause.** A slice was one range of the hash, whatever the seed. The bound and the degrees of freedom counted keys, but the unit that was drawn was the range.

| Option | Outcome |
|---|---|
| Hide the order from `LIMIT` and exports | Dropped on paper: a user can compute the hash, and stored tables follow it already. |
| Count the range as the unit | Dropped on paper: every first interval would be about ten times as wide. |
| Shorter ranges | Dropped on paper: it only moves the failure to smaller clusters. |
| **Draw every unit apart from its neighbours** | Chosen up to 16 million rows. It assumes nothing, and costs a page for each unit. |
| The same, with all of a partition's cells in one pair | Tried: 77 of 100 held. A cluster lies in one partition, so its variance was a single square. Cells have 16 strata. |
| **Test each segment, and scatter where it fails** | Chosen for larger tables, of which a first round would otherwise read every page. |

A lookup by a column that names single rows is always scattered, since no segment knows what the other table lists. So is a test of such a column against over three values:
a model tester of this fix pasted 10,000 ids into a query of a large table, and 1 of 20 intervals held (IC01). The verdicts follow the footer, so the
segment's version stays 12. An older file is judged when a column is first read, and the worker notes the result in its `clustering` folder.

The same tester found two more routes. A lookup may go by an aligned partner's column, or by a twin of the shard key, which are followed too (IC03). And a backfill of a large table with no key
lay in one partition, whose one pair gave all the variance, and covered 77% (IC02). The first 16 pairs of such a table are each cut into 16 strata, which costs more sums for each group.

**The tests** are in `tests/defects/test_stored_order.py`.

**The cost**, in milliseconds of processor time, on 3 million rows with a lightly optimised build and a busy machine (means of three runs):

| Query | To ±1%, before and after | To exact | To exact, in steps of 1% |
|---|---|---|---|
| A unique shard key | 33, 133 | 53, 160 | 623, 1,740 |
| No shard key | 23, 73 | 60, 70 | 626, 956 |
| An aligned join | 63, 153 | 343, 693 | 1,230, 8,223 |

Intervals are no wider, and have more degrees of freedom. A large table that is scattered has blocks of up to 16 rows, which its bound counts.
Older segments that a compaction made may fail the test for a date on the border of two bands, which costs time until they are built again.

**What stays**, only in tables of over 16 million rows: a pattern of under about 40 neighbouring keys, one that only two columns together show, and a lookup that singles out rows
by a timestamp or by several columns together. In any table, a cluster within one partition that holds most of a group's variance has 16 degrees of freedom at first, and is taken to have more.
On paper that covers 94.4%.
