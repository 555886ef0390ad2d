# One rule for intervals

## The problem

The intervals covered, but each search for a misleading table had added an allowance, until there were about twenty. Their price
fell on ordinary data. *Slack* is how many times narrower the intervals could have been and still have covered 95%. At `8cd8b4f`,
with 100 million events, the headline's was:

| Layout | Lanes 1 to 20 | Lanes 21 to 500 |
|---|---|---|
| by join key | 1.3 | 11 |
| by own key | 6.5 | 102 |
| by business key | 6,661 | |

The allowances had one thing in common. Each feared the worst key *of the table*, and multiplied the worst of each thing: the longest
key, by the furthest value, by the largest fan-out. Nothing made a large thing likelier to be read, but for one short list of extreme rows. And
the unit was always the shard key, so a table sharded by lane was a sample of lanes.

## The choice

Read each unit with a chance in proportion to the most that it can add. Then every unread unit has the same bound, and one allowance
serves for all: [the estimator](../docs/estimator.md). `b5825ae` does that, and deletes the rest.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The form of the allowance | `ln(1/α)` pseudo-observations at the bound, added to the variance | Empirical Bernstein is a theorem, but is 1.4 times too wide even in the limit, which is the whole of the target. A threshold of evidence leaves small groups with no interval. Neither was built. |
| Where sizes are decided | By the query, from an outlier index for each column | At load, by moving rows. But a row's size depends on the expression, and on partners that a later load may bring. |
| How a partner's size reaches a row | A search of the key's column, remembered under the keys that it sought | Remembering it under the other table's edition. That is as safe, but is lost at every load, even one with no outlier. |
| A table's ordinary span | That of the segments with 15/16 of the rows, and up to twice as far | The hull of all. One small load of odd values would set everyone's bound. |

## The unit

This was the real trade-off. `e010181` could be told either unit from the environment, and both were run at 100 million events. CPU is
in core-seconds to a usable answer, on a busy host.

| Layout | Unit | Slack, lanes 1 to 20 | Lanes 21 to 500 | CPU: mix | Headline |
|---|---|---|---|---|---|
| by join key | `8cd8b4f` | 1.29 | 10.7 at ±524% | 0.54 to 0.60 | 0.84 |
| | whole keys | 1.37 | 9.8 at ±368% | 0.59 | 0.72 |
| | rows | 1.16 | 1.97 at ±16% | 2.01 | 3.8 |
| by business key | `8cd8b4f` | 6,661 | | 3.49 | 4.7 |
| | blocks of 4 to 10 rows | 1.54 | 12.9 at ±159% | | |
| | rows | 1.27 | 2.01 at ±19% | 0.86 | 1.4 |

**I guessed that small blocks would be nearly as good as rows. They are not.** The variance hardly changes, but the bound is a whole block
in one group, and a middling group's width is all bound. So a block has one row until a partition has millions, where a round reads
few enough pages for that to matter.

By join key, rows meet the target for width and cost 3.7 times the CPU, since each row's partners must be sought, where a slice of whole
keys merely scans them. The main job is the time to a usable answer, so aligned joins keep whole keys (`f8a9913`), and their middling
groups stay wide. A query that asks for those groups could use rows. Nothing lets it ask yet.

A shuffled join gains nothing from whole keys. With them `price_against_market` read everything, for 2.63 core-seconds against 1.86
before. With blocks it took 1.67.

## What else was needed

- **Sampling by rows makes the run to exact dearer**, since each round touches every page. So a usable query that can finish in three
  rounds begins again with a plain scan.
- **A few long keys cost a small table its whole keys.** At 20 million events the headline took 1.13 core-seconds against 0.27. Warm keys had been limited to one row
  in 256, from when they were read whole, so a key of 100 rows was left over and the partition was cut into blocks. They are now only read sooner, and the limit is gone.
  I had measured only at 100 million, where it does not show.
- **Semi-joins and anti-joins are not traced at all.** They only remove rows.
- **Focus stopped working for shuffled joins**, because the rivals of the 20 largest groups were judged by their stated widths, whose
  bound made every group a rival. Rivals only steer the reading, so the variance alone now judges them.
- **Under a confidence of 0.79 the rule fell short**, which writing the derivation showed: it needs `z² ≥ κ`.

## The result

At `9ac9434`, after [the search](misleading-the-rule.md), with 100 million events and 40 runs of each query. In brackets is `f8a9913`, before it.

| Layout | Headline, lanes 1 to 20 | Lanes 21 to 500 | The median query | Target: 1.4, 3, and ±40% |
|---|---|---|---|---|
| by own key | 1.24 (1.09) | 2.03 at ±20% (1.80 at ±18%) | 1.22 | met |
| by business key | 1.12 (1.14) | 2.12 at ±22% (1.90 at ±20%) | 1.12 | met |
| undeclared | 1.13 (1.13) | 2.07 at ±21% (1.81 at ±17%) | 1.13 | met |
| by join key | 1.59 (1.43) | 9.3 at ±405% (9.2 at ±377%) | 1.59 | **missed**, by choice of unit |

By join key the headline is usable after 34 million rows of 400 million events, and 42 to 45 million of 1.6 billion, where it took 152 million. Most of
that growth is the finite population: 34 million is a seventh of its rows. Its CPU still doubles, from 1.8 to 4 core-seconds.

Someone who had not seen the design wrote [five data sets](checks/ordinary-tables) with nine everyday queries each. With 20 million rows and 30 runs,
which is too few to judge a query of one row:

| Data | The median query | The worst |
|---|---|---|
| retail | 1.07 | 2.6 |
| clicks | 1.07 | 1.3 |
| payments | 1.27 | **7.0**, and 5.0 |
| telemetry | 1.18 | 1.6 |
| rides | 1.07 | 2.5 |

The payments are in many currencies, and its worst queries keep only dollars. Their bound is then that of an amount in the currency with the largest
numbers, since a column has one span whatever the query's filters.

## What it cost

`8cd8b4f` and `158f469` in turn, three times each, on a quiet machine with 60 million events. That is before the search's mends. The mix, in core-seconds:

| Layout | To usable: old | New | To exact: old | New |
|---|---|---|---|---|
| by join key | 0.35 to 0.38 | 0.35 to 0.39 | 0.79 to 0.91 | 0.84 to 1.03 |
| by own key | 1.74 to 1.86 | 0.35 to 0.40 | 3.8 to 4.9 | 3.4 to 3.7 |
| by business key | 1.92 to 2.19 | 0.46 to 0.57 | 4.5 to 5.0 | 2.5 to 2.7 |
| undeclared | 1.76 to 1.84 | 0.35 to 0.39 | 4.0 to 4.8 | 3.6 to 3.7 |

Loading took as long as before. **Some queries lost**, where a table with small keys is now cut into single rows, which means that every round touches every page.
By join key, `revenue_by_month` takes 0.41 to be usable where it took 0.17, and 1.3 to be exact where it took 0.25. `price_against_market` takes twice as much to be exact.
A query on the fault suite's meter readings that joins nothing went from 0.23 to 0.60. Keys are kept whole from a size of table on, which no run has tuned: choosing by cost is left to do.

## What the rule replaced

The symbols are those of [the estimator](../docs/estimator.md).

| Allowance | Now |
|---|---|
| Two more keys as large and as far out as the table's worst; six for pooled hot keys; more for hubs | `κ B²`, with the bound of a class |
| The same for divisors, products, partners' values, differences, and a key's sway | Part of `r`, or of a unit's size |
| A fixed list of extreme rows, read first | The classes, of which take-all is the last |
| Factors for skew, for lumpy counts, for the last few unread keys, and for a variance of zero | `κ B²` |
| No interval under 30 keys, 8 degrees of freedom, or 5 expected carriers of the kurtosis | Gone. The interval is stated, and is wide. |
| A factor for a noisy variance; tests for lopsided and concentrated margins | `t`, on Satterthwaite's degrees of freedom |
| 1.05 for stopping; the higher confidence of picked groups | Kept |
