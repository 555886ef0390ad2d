# Bounding a quotient by its own values

An interval allows for three unseen rows at the bound, which came from the columns' ranges. A cost of up to 9,000 over at least 120 miles may be 75, though nearly
all such rates are under 6. A variance squares that, so `STDDEV_SAMP(revenue / cost)` was usable only once exact, even on 99 million rows.

| Option | Outcome |
|---|---|
| Take the bound from the whole sample's largest value | Dropped on paper: the unseen rows may all be in one group. |
| Ranges for each group | Dropped on paper: a lane's miles are known, but its cost is not. |
| Store ranges for pairs of columns | Dropped on paper: the two are often in different tables. |
| Learn the range during a run to exact | Dropped on paper: copies would disagree, and a replay would give other bounds. |
| The quotient's true range, with classes still by columns | Dropped on paper: a charter on a short lane is 250 in a class of 4. |
| **An outlier index of the quotient, made for each segment at first use** | Chosen. Workers report the ordinary span, and the coordinator narrows the planner's steps by it. |

On one joined table of 99 million rows, on a crowded machine. Widths are medians of 40 seeds of `AVG(cost / miles)` by lane over two months, stopped at ±25%.
Times are core-ms to ±1%, the mean of two askings after the first, in one run of each build.

| | Before | After |
|---|---|---|
| Lanes 1 to 20: half-width, times what 95% needs, coverage | ±12.3%, 5.1, 100% | ±2.0%, 1.20, 98.4% |
| Lanes 21 to 500 | ±206%, 21, 100% | ±18.5%, 2.16, 99.9% |
| `AVG(cost / miles)` by lane | 171 | 141 |
| `AVG(revenue / cost)` by lane, over seven months | 132 | 99 |
| `STDDEV_SAMP(revenue / cost)` by equipment | 4,706 | 150 |

Through a join, on 20 million events, `AVG(q.cost / e.billed_miles)` by lane has these widths, in multiples of what 95% needs (40 seeds). The last lanes have a few dozen sampled rows, where the allowance for unseen ones is most of the width.

| Stopped at | Lanes 1 to 20 | To 100 | To 300 | To 1,000 |
|---|---|---|---|---|
| ±5% | 1.19 | 1.35 | 1.62 | 2.47 |
| ±1%, which reads further only for the largest | 1.11 | 1.52 | 2.03 | 3.36 |

**The first asking pays for a pass**: 1,600 core-ms for the first of those, against 190 before, and 2,000 for the last, against 4,700. It is paid again on each copy, and after
a change to a partner whose column it reads. So the planner asks for it only where the loose bound would have a thirty-second of the rows sampled anyway, and never through a stored edge.

A deviation's interval is still 4 to 6 times what it needs in the coverage case, where its sum and its squares are bounded as if they were unrelated.
