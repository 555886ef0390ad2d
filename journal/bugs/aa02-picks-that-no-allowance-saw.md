# Picks that no allowance saw (AA02, AA03, AA04, AA06)

**Found by** a model tester of the estimates. Rows were shown because their estimates had come out high, and `finalize/luck` did not know.

| Id | How it showed | The cause | The fix |
|---|---|---|---|
| AA06 | The terminal's rows covered 68%, a notebook's 78% | They ask for 1,000 rows and draw the first | A request has `in_view`. The terminal, Python and the console send it. |
| AA02 | A "top 3" around a subquery's bounds covered 36%. A `WHERE` on a small group gave no row, or a rough one. | The subquery ran by itself | `server/picking` reads the wrapper's plan. If it picks by estimates, all intervals hold at once. If by keys, `until` is about all groups, and an empty result is asked for again exactly. |
| AA03 | Shares that `max_rows` cut covered 69% | The size was guessed from the first total among the columns | The rows' own sizes are the criterion. |
| AA04 | Means of the largest groups covered 57% to 82% | Size was taken to flatter no mean | A mean gets the share of the widening that its correlation with the size says. A percentile gets all of it. |

A model tester of this fix found that a pivot, and a `LIMIT` in the order of keys, pick by keys too (IC04). A group that the sample has not met may still be missing beside others, as the notice says.

To widen every leading row whether or not it is cut was dropped: it would cost programs that read them all.

**The tests** are in `tests/defects/test_picked_rows.py`.

**The cost.** Rows that are clear winners pay nothing. Contested ones are up to about twice as wide, and so need up to four times the rows to meet a target. Python pays that for its first 20 rows
even outside a notebook, since it cannot know whether an update will be drawn. A wrapper that filters by a key may run to the exact answer.
