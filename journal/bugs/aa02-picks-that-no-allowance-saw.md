# Picks that no allowance saw (AA02, AA03, AA04, AA06)

**Found by** a model tester of the estimates. Rows were shown because their estimates had come out high, and `finalize/luck` did not know.

| Id | How it showed | The cause | The fix |
|---|---|---|---|
| AA06 | The terminal's rows covered 68%, a notebook's 78% | They ask for 1,000 rows and draw the first | A request has `in_view`. The terminal, Python and the console send it. |
| AA02 | A "top 3" around a subquery's bounds covered 36%. A `WHERE` on a small group gave no row, or a rough one. | The subquery ran by itself | `server/picking` reads the wrapper's plan. If it picks by estimates, all intervals hold at once. If by keys, `until` is about all groups, and an empty result is asked for again exactly. |
| AA03 | Shares that `max_rows` cut covered 69% | The size was guessed from the first total among the columns | The rows' own sizes are the criterion. |
| AA04 | Means of the largest groups covered 57% to 82% | Size was taken to flatter no mean | A mean gets the share of the widening that its correlation with the size says. A percentile gets all of it. |

A model tester of this fix found that a pivot, and a `LIMIT` in the order of keys, pick by keys too (IC04). And `lane IN (1, 200)` gave only lane 1, if the sample had not met the other.
`server/named` lists the combinations of keys that a wrapper names, and the subquery is asked for again exactly if it lacks one. That costs a run to exact where a named combination has no rows at all.

The console's grid picks too, when it is sorted by an estimate: of 1,000 equal groups, the first 25 all miss. The query may have ended by then, so the console widens the bounds itself, until they
hold all at once. That is 1.8 times for 20 rows and 2.3 for 1,000. To resume the query for new bounds was dropped, since a click on a heading would start a cancelled query again.

A model tester of the console found that its second screen covered 83%, and its chart of 40 rows 87% (AD05). Rows past `in_view` are doubted in bands, each ending four times further down,
until the first twentieth of the groups is passed. Below that, luck is within an ordinary interval.

To widen every leading row whether or not it is cut was dropped: it would cost programs that read them all.

**The tests** are in `tests/defects/test_picked_rows.py`, and that of the grid in `tests/clients/test_console_claims.py`.

**The cost.** Rows that are clear winners pay nothing. Contested ones are up to about twice as wide, and so need up to four times the rows to meet a target. Python pays that for its first 20 rows
even outside a notebook, since it cannot know whether an update will be drawn. A wrapper that filters by a key may run to the exact answer.

## What no fix can reach

A data frame or a file holds plain numbers, which are the same whether or not somebody later picks among them. For the greatest of `m` equal groups to hold 95% of the time, each interval may
lie above its truth only about once in `20 m` times. So the only fix is to make every interval about twice as wide, for all who pick nothing too.

Exact normal intervals show the same, so it is no fault of the sampler. In 20,000 draws of `m` equal groups, each group's interval held 95.0% of the time. The greatest one's held 61% for 20 groups, and never for 1,000.
For that to be 95%, all must be 1.4 and 2.0 times as wide, which takes two and four times the rows. Nor would that be enough: a reader may pick among the rows of several answers, so no width fits every `m`.
The promise is of each row's interval over repeated runs, and that holds.
