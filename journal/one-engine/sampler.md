# The sampler, from two forks

## The problem

An interval allows for three more *units* than the sample has. So whatever is drawn together must be a unit, or a random set of units. The two forks got that chance in different ways.

| | Draws | Rests on |
|---|---|---|
| Main | Every unit apart from its neighbours, at a page for each. Long ranges only in a large table that a load had shuffled. | The query's seed, or a shuffle after the values were fixed |
| The growth work | Long ranges, unless a test of the segment objects | A test of the data |

Main had built that very test and [removed it](../bugs/aa01-rows-that-follow-the-stored-order.md), since intervals held 0 times in 20 where it saw nothing. So main's rule won, and was written into the growth work's
files, whose runs, strides, excerpts and focus stay. The rule is in [the estimator's design](../../docs/estimator.md#1-the-design-design).

## What each side lost

- **Main** lost its index lookups, and ranges in a keyless segment that has had a `DELETE`. On main a deletion shuffled the segment again, and now it leaves a mask.
- **The growth work** lost cheap ranges in a keyed table that is not dealt, and with them its exact count of an aligned partner's rows. A partner is now as far as its driver.

**Deleted:** `sample/evenness`, `storage/clustering`, the footer's verdicts, `may_follow_positions`, `may_share_positions`, `keep_each`, `Chosen`, and `has_long_keys`.

## The places that would compile and be wrong

Tests without a file are in `tests/defects/test_shuffled_rows.py`. *Without it* is what they gave with that one change switched off.

| Place | What was done | Test | Without it |
|---|---|---|---|
| A mask leaves a hole in a load's shuffle | A masked segment is cut by blocks, unless it is dealt. Its neighbours keep their ranges. | `test_a_large_table_from_which_*`, with no key and with hot keys | Not tried |
| `of_rows` gave every unique key ranges | It still cuts each segment by itself, so that a load makes no design stale, but by blocks unless the rows are shuffled. | `test_stored_order.py::test_a_large_table_with_a_key` | Not tried |
| A widened join names no rows | Naming is asked before the join is absorbed. | `test_stored_order.py::test_a_large_table_with_no_key` | Not tried |
| A stride had one square in a partition | `Sampling::squares` gives it so many that none stands for over a 32nd of the partition's sample. Ranges are split into as many. | `test_a_dealt_table_whose_rows_*`, `no_square_stands_for_more_*` in `estimate` | Not tried |
| A dealt table was scattered under any join | It is exempt from naming, and from the 16 million rows. So is a copied projection. | The same; `dealt.rs`, `projections.rs` | |
| Groups that tie came in the dealt order | They come by the golden ratio of their numbers, in a query that reads a projection. | `test_groups_that_tie_*` | Not tried |
| **Not on the map:** an estimate of tiny groups lists the rows that it read | A query with under 64 rows for each possible group is scattered. | `test_the_groups_of_an_estimate_*` | 0 of 100 |
| `share` was never measured | Nothing | `test_picked_rows.py::test_groups_cover_at_a_stop_*` | |
| Wasted pairs, in the new joins | Applied again, in the shuffle's `probe` too. An ASOF join is never swept. | `test_hot_keys.py`. None asks for very many ASOF pairs. | |
| Long joined texts escaped the scan's 8 MiB | A row's bytes come from each column that is read, and a gathered column has its partner's. | `test_beyond_memory.py::test_a_scan_of_very_long_joined_*` | It passes too: gathered texts share their bytes, and no query may compute long ones. |

## Where the map was wrong

- It asked for all 32 squares while strides double. Sixteen are enough there, since such a stride is half of the sample: no square then weighs over 1/32, so there are 32 degrees of freedom or more.
- It asked for a salted hash of the keys, to break ties. The group's own number will do, if it is spread, and that needs no pass over the keys.
- It put main's cost down to the partners that an aligned join seeks. With the events sharded by their own key there is no such join, and the cost was the same. It lay in **a focus over scattered rows**:
  `margin_per_lane` reads 5% of its rows, but lists and labels most of the others one by one, to find those of its lanes. Over half of its samples in a profile were in that listing, or in cutting the list into frames.

## Winning the cost back

Two changes were made.

- **Every table that would be scattered is dealt**, under `--layout auto`: one with any shard key, with masks, or in a join.
- **A query scans sooner.** Where its scattered rounds would go through an eighth of the rows, and over four million, and its rounds so far say that a scan is cheaper, it begins that scan.

**These figures are a rough guide only.** Each is one run, and they were not taken in turns. The build was lightly optimised but for the crates that scan, and the machine's 32 cores had a load of 80 to 117.
The mix has 100 million events, sharded by `event_id`, on two workers with four cores between them. Each cell is the median of three or five askings, in core-milliseconds, to usable and to exact.

| | Scattered, with neither change | Dealt, without scanning sooner |
|---|---|---|
| `margin_per_lane` | 2,197 and 2,402 | 425 and 1,182 |
| `revenue_by_month` | 802 and 837 | 99 and 239 |
| `margin_share_by_region` | 579 and 1,110 | 177 and 785 |
| `one_lane_spot_or_contract` | 503 and 525 | 112 and 219 |
| `top_carriers` | 200 and 204 | 176 and 281 |
| `price_against_market` | 1,177 and 2,100 | 761 and 1,570 |
| `one_carriers_market` | 391 and 259 | 194 and 209 |
| **The mix, by its weights** | **1,235 and 1,444** | **288 and 765** |

The events' dealt columns took 545 MB, and the quotes' 79 MB, beside 2.1 GB of tables. **Scanning sooner has not been measured.** It has only a test of the rounds' state machine, and its constants come from the first column.

## Why the mix still misses

On a release build [the mix misses its mark](../checks/the-check-of-the-merge.md), at about 21 and 9.7 times less CPU than DuckDB, where the growth work has 31 and 11.4. It reads no more rows than that did.
The leads below come from the code and from one profile. Of the first, [dealing at the load](../orders-by-value.md#dealing-at-the-load) has since been built.

**1. What workers learn is learnt twice, and the second time is measured.** The check asks each query five times, waits for quiet, and then measures. In the growth work those askings taught the workers all that they keep.
Now the table is dealt only *after* them, and a dealt segment shares none of it:

| Kept for each copy of a segment | Is made |
|---|---|
| Its dealt columns | By the tasks that read them, and never in the background |
| Its partners' codes by row (`partners/by_row`) | In the background, once a task has found the key in a side file. A gathered key makes no wish. |
| Its index of busy values, and its excerpts (`storage/excerpt`) | After one or two whole searches of the dealt column |
| Its outliers and its cut into strata | By the first round that meets it |

These come one after another, and on two copies. Three things point here. The queries that end in a plain scan, where the sampler does next to nothing, grew as much as any: `one_lane_spot_or_contract` doubled.
After a restart, with its side files in place, `margin_per_lane` took 741 and 2,185 in its second and third askings, and about 375 and 1,020 some ten askings later, though the machine's load fell meanwhile. And that warm figure, on a loaded machine, is below the check's 510 and 1,210 on a quiet one.

*To tell:* run the check's queries twenty more times before measuring. If the gap closes, this is the cause, and a user pays it once.
*The mend:* deal a large table from its first query, or at its load, so that nothing is learnt of the stored order. The mark costs nothing until it is read. But a table that is asked one question then pays for side files, so measure that first question too.
Dealing the asked columns in the background would be the other way, and would cover only the first row of the table above.

**2. Sixteen or 32 squares in a stride, where there was one.** A group meets many pairs in one batch, so most rows miss `Tally::latest` and go through its hash table, and there are more slots to close.
In a warm profile of `margin_per_lane` to usable, `Tally::add` had 8.4%, the moments 1.8% and the labels 1.4%, so about a tenth is the most that could be won. The squares are needed.
But a batch could be one square of every segment, in place of every square of each segment in turn. A group would then have one slot at a time.

**3. Outliers and short pieces are listed in two passes, and ranges come in more pieces.** `cover_stretches` had under 1%, so this is no lead.

## Tests that were changed

- `test_large_samples.py::test_short_strides_cover_*` judged the second round at a target of 13%, which ranges of like rows needed. Scattered rows meet that in the first round, so the target is 0.13%. It judges as many second rounds, by the same limit.
- `projections::the_cluster_builds_what_is_asked_for_*` expected a query of a table with a unique key to wish for nothing. It now expects that table to be dealt, and says which query reads which projection.
- `test_joins.py`'s AD04 asks for the exact-only path, which a `MAX` of dates no longer forces.

## Left open

- **Groups that an early estimate picked by luck still say something of the dealt order.** Thousands of like groups must be picked so, and then be named by a later query on the same dealt table. On paper its bias is about `z·√G·p` standard errors, for
  `G` groups and a share `p` read in both. It was not measured. Scattering every query that could do so would scatter the headline.
- **A column that is sought from a large partner has no known length**, so its long texts still escape the scan's bound, until it has a side file.
- Where side files have spent their budget, a dealt table's rows are gathered, even by a plain scan. That now holds for tables with unique keys too.
- Scanning sooner does not help at billions of rows, where no scan is soon over.
