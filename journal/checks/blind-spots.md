# Seven blind spots, measured

## The problem

`docs/intervals.md` listed seven kinds of data that "may be covered less than 95% of the time". None had been tried.
Each now has a case in `tests/cluster/coverage` (`0330a9e`), and **all seven were real**. "Before" is `ce3ac53` at 300
runs, "after" is `9c0396e` at 200, and each figure is the worst moment.

| Case | Before | After |
|---|---|---|
| Rare values beyond the 99th percentile, in narrow groups | 86.6% | 97.0% |
| TAN, or a number parsed from text | 0% | No interval |
| LENGTH of a text | 0% | 96.5% |
| A divisor `a - b` that all but cancels: floats | 0% | No interval |
| The same, integers | 0% | 100% |
| A small divisor in only one of 100 groups | 74.7%, with the updates that were certain counted as hits | 100% |
| A hot key that is a fifth of its group and varies far more | 76.3% | 96.8% |
| The same in a shuffled join (200 runs) | 84.5% | 99.5% |
| *Left:* a difference that is extreme in only one of 100 groups | | 0% |
| *Left:* an unsteady hot key, where groups differ by more still | 90.3% | 91.2% |
| *Left:* an extreme partner of extreme rows and of 4 ordinary ones | 0% | 0% |
| *Left:* keys that are hot only over 16 large loads at once | 88.4% | 89.4% |

## What was changed (`098a07e`)

1. **Every group's strangers go as far as any value that is sampled**, and through the whole expression. They had
   stopped at the 99th percentile, and the groups had shared what lay beyond. Only a difference's low paired with its
   other term's high is still shared.
2. **Unknown means unbounded.** The planner's `None` for "I cannot bound this" had been read as "nothing to fear". Ends
   are now plain numbers that may be infinite, which also lets `LEAST(TAN(x), 5)` be bounded. So that ordinary queries
   keep their intervals, it learned date parts, `date_trunc`, logarithms, the bounded trigonometric functions and LENGTH.
3. **A divisor comes as near to zero as its type allows.** The guess of a ten-thousandth is gone.
4. **A load records a hot key that varies over twice as much as its table**, and a group whose pairs are of unequal
   sizes allows for two more pairs of such a key. On paper, without the condition, a cheap lane would have paid for the
   dearest standing quote's deviation with several times its rows.

## What it cost

The share of the driver read at the stop for 1%, at 120 million events, as the mean of the same 15 questions and seeds.
Pacing depends on timing, so a difference of a point or two is noise.

| | `ce3ac53` | Those four | And more slack (`9c0396e`) |
|---|---|---|---|
| Headline | 22.1% | 22.3% | 22.5% |
| Revenue by month | 47.1% | 46.2% | 48.3% |
| Margin by region | 31.7% | 32.1% | 31.2% |
| One lane | 90.4% | 89.6% | 91.7% |
| Top carriers | 16.9% | 16.9% | 17.2% |
| Price against market | 43.7% | 45.8% | 49.6% |
| By lane: `AVG(revenue)` | 9.2% | 9.9% | 10.1% |
| By lane: a CASE over `SUM(revenue)` | 17.0% | 19.1% | 19.6% |
| By lane: `AVG(revenue / weight_lb)` | 17.3% | 20.0% | 20.3% |
| By lane: `AVG(revenue / cost)` | 16.9% | 23.8% | 23.9% |

The mix does not notice the four. A quotient of each row, over many groups, reads up to 40% more.

## What was left, and why

These were judged on paper, and mostly wrongly: [all four were later closed](../closing-the-blind-spots.md).

| Case | What would close it | Why not |
|---|---|---|
| The difference | Two such strangers for every group | The headline is that shape, and a cheap lane would allow for margins of ±6,000 beside its own of 35. |
| The unsteady key | No interval until 8 pairs of each partition, for any group with a hot key | Most busy lanes have one, and a large table is usable sooner than that. |
| The extreme partner | Never taking heavy keys to be set aside | With events sharded by their own id, the headline would be usable only when exact. |
| Loads at once | Allowing for a key with some rows in every load | Large tables are loaded from many machines at once, and every query would pay. |

## An analyst who stops, in a shuffled join

`price_against_market` had covered 94.1% at the stop in one run of 153. That could have been luck, but in 800 runs
it covered **94.8%**, where 96% was intended. Its evidence is so ample that nothing widens it but the 5% of slack, and its
variance comes from 32 buckets, however much is read. That variance is off by a quarter, and she stops when it is low.
A plain model of 32 equal buckets gave 95.3% to 96.1%, so the buckets are probably unequal too.

The slack now grows by 1.5 over the degrees of freedom (`0f5ebd2`), which is 5% here and little for a sample in pairs.
The same 800 seeds cover **96.2%**, and read 5% more. Twice the buckets would cost no reading, but a row's mark has no
bit to spare, and the model showed no clear gain (95.8% to 96.3%).

## One lane, with events sharded by lane

Its intervals are honest and useless ([heavy-join-keys.md](../heavy-join-keys.md)), and were left so. The only mend would
stretch the blind spot of the extreme partner over all filtered queries, and the analyst would gain little. At 20 million
events the *exact* answer took 91 ms of CPU in that layout, and 89 ms in the usual one, where the query reads nine tenths
of its rows to be usable even at 120 million.

## A test that failed by chance

`hard_cases_cover` judged some 700 entries on 30 runs each. Its seeds are fixed, but segment ids are not, and they decide
how hot keys are dealt. Taking each entry for a coin with the coverage that 1,000 runs had measured, it would have failed
up to 4.5% of the time. A case that looks short is now judged on 300 new runs. By the same sum, on the table of 1,000 runs
at `5490f42`, the test fails 1 time in 2,500. It still catches what it caught: an entry that covers 83% passes those
300 runs 1 time in 40,000.

## The table of 1,000 runs

It took 33,000 core-seconds at `5490f42`, so about 17 minutes of 32 idle cores. Shuffled cases are the dearest, and
profiles of three cases showed nothing cheap to remove.

In it, `EXTRACT(EPOCH FROM paid_at - sent_at)` has no interval. The dialect had just put a kernel of its own around that
difference, and **whatever `ends.rs` does not know is now unbounded**, which is safe and silent. A test of common functions
caught it. At `859a3c3`, `make coverage CASES='Differences that are extreme where'` gives that column 97.3% or more.
