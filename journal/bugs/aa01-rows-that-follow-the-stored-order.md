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
| **Draw every unit apart from its neighbours** | Chosen, at first only up to 16 million rows. It assumes nothing, and costs a page for each unit. |
| The same, with all of a partition's cells in one pair | Tried: 77 of 100 held. A cluster lies in one partition, so its variance was a single square. |
| Test each segment, and scatter where it fails | Built for larger tables in "Draw units apart from their neighbours", and removed in "Draw every keyed table's units apart, with no test of its order". |

## Why noticing failed

Model testers found one route after another that the test of a segment, or the planner's guess about a query, did not notice. All need over 16 million rows.

| Route | First intervals that held |
|---|---|
| Pasted ids (IC01), a partner's copy of the key (IC03) | 1 of 20, 9 of 20. Each was mended by itself. |
| `SET billed = revenue` for the ids of a `LIMIT`, which neither column shows alone | 0 of 20 |
| A lookup by a timestamp | 2 of 20 |
| By a customer with 24 rows (AD01), or by two columns | 6 of 20, 1 of 10 |
| Pasted keys over each key's totals (AD02), or as a pattern | 0 of 10, 2 of 10 |
| By an id that is NULL in most rows (AD03) | 16 of 60 |

No test of values can be complete, since a query can compute anything from them. So the designs that need none were simulated: a count of marked rows among 2^24 in 32 partitions, with a sixteenth read,
by the rule of `docs/estimator.md` with `t = z`, 4,000 times. In a run of marked rows, half are marked. Each cell has the coverage and the median half-width.

| Drawn together, and what the bound counts | 3,000 at random | One run of 10,000 | 10 runs of 20 | 200 runs of 20 |
|---|---|---|---|---|
| A range, a row (`a220714`) | 95.5%, ±14% | 13.4%, ±1% | 43.7%, ±29% | 93.7%, ±53% |
| A range, the range | 100%, ±31,148% | 100%, ±9,344% | 100%, ±467,214% | 100%, ±23,361% |
| A page of 256, a row | 96.2%, ±15% | 65.0%, ±39% | 50.6%, ±162% | 94.4%, ±55% |
| A page, the page | 100%, ±487% | 100%, ±151% | 100%, ±7,302% | 100%, ±369% |
| 16 rows, the 16 | 100%, ±34% | 100%, ±11% | 100%, ±476% | 98.9%, ±40% |
| A row, with 16 squares in a partition | 96.2%, ±15% | 95.6%, ±6% | 98.0%, ±56% | 96.9%, ±10% |
| **A row, with 32** | 96.1%, ±15% | 95.7%, ±6% | 97.5%, ±56% | 96.0%, ±10% |

## The fix

- A table with a shard key is scattered at any size. Nothing is stored for that, so older segments are drawn like new ones.
- Ranges are left only where a load has shuffled the rows after their values were fixed. There the planner asks whether a query *could* name rows, and not whether it is likely to.
- Cells serve only the queries that need whole keys. The others get blocks as long as a key, up to 16 rows, which take no search and have a smaller bound.
  The search for cells was over half of the CPU of `top_carriers`, whose keys are single rows.
- A backfill may lie in one partition (IC02, 77%), so each has at least 32 squares. With 16, the worst case covers 94.4% on paper, and with 32, 95.2%. The simulation does not tell them apart.

**The tests** are in `tests/defects/test_stored_order.py`.

**The cost** is in [the checks of the intervals](../checks/intervals-with-no-test-of-order.md). Where a query scans over 268 million rows with a unique key, blocks have 2 to 16 rows.
The bound counts those, so small groups' intervals are wider by up to as many times.
