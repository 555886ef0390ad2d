# Strangers: allowing for rows that the sample has not met

## The problem

Every defence so far knew how *rare* the large values are, from the catalog or from the sample of all groups. Where
neither knows, nothing held. New cases in `tests/cluster/coverage` showed it. "Before" is `b125a95`, but `4dec341`
for the differences, and each figure is the worst moment of 100 or 120 runs.

| Case | Before | After |
|---|---|---|
| Small groups of about 1, with 1 row in 250 like the table's 1,000 | 0% | 95.8% |
| The same under a filter, one group | 0% | 100% |
| The same in a shuffled join | 0.6% | 98.1% |
| A divisor with zeros and a few values near zero; a divisor that is a difference | 0% | 99.2% |
| EXP and POWER of a column with a mild outlier; a product of two spiky columns | 0% | 97.5% |
| `EXP(3 * normal)` | 43.8% | 100% |
| A rare CASE in a shuffled join | 0% | 97.5% |
| `revenue - cost`, where 3 rows in 10,000 pair an ordinary revenue with the wrong cost | 44% | 95.0% |
| The same by group | 65.8% | 99.0% |
| `paid - sent`, in days | 5.4% | 97.0% |

Nobody had suspected the differences. They are the shape of the headline query, and had been classed as linear and
so safe. Groups that are mostly one hot key were suspected, in percentiles and in shuffled joins, and covered 98%
or more as they were. So did rare 0/1 events. The fault there was in the plain mean, where none was expected: a key
with 45% of its group's rows and nearly all its variance covered 90.3% at the first interval (200 runs, `0b6f360`).
A group that may be a third one key now gets no more degrees of freedom than one partition has pairs.

## Options

| Option | Why not |
|---|---|
| List each group's extremes at load | The groups are not known, and a segment holds a handful of rows of each. |
| A strict bound from the stored ranges | On paper, a cheap lane's margin of 35 would need 150,000 keys for the bound alone to reach 1%. |
| No interval under some thousands of keys | It silences every small group, and rarer values are still missed. |
| Warn by the rate, as the planner's "surprises" did | They needed a pooled sample, so did nothing in a shuffle, and knew only CASE and a positive stored divisor. |
| **Add two rows that might have been missed to the variance** | Chosen (`e6bb7b1`). |

It is Agresti and Coull's two added successes, for any value. Three things keep it cheap:

- Only the worst of the widenings counts, so a group that is like its table sees no change.
- Every group allows only for *ordinary* values, from the 1st to the 99th percentile. What an expression can make
  beyond those would show in the sample of all groups, so groups share six such rows among them.
- The terms of a difference are ordinarily high together and low together (`plan/online/ends.rs`).

## What it did to pacing

A stranger's part of a width falls as 1/n, and pacing took it all to fall as 1/√n, so it read too much. A width now
carries the part that lasts, and the forecast solves for both (`25276ac`). The widening for skew was also let fall as
1/n beyond 1,000 keys, where the loss of a two-sided interval is of that order.

The share of the driver read at the stop, at 120 million events, as the mean of 15 questions:

| | `b125a95` | Strangers | With the forecast |
|---|---|---|---|
| Headline, to 1% | 19.9% | 19.8% | 19.0% |
| Margin by region, to 1% | 33.7% | 32.9% | 31.7% |
| Revenue by month, to 1% | 50.0% | 51.7% | 47.9% |
| Top carriers, to 1% | 15.4% | 15.4% | 14.9% |
| One lane, to 1% | 87.1% | 89.6% | 85.4% |
| One lane, to 2% | 60.4% | 71.2% | 55.0% |

Watching differences came later, on other pacing. It left the headline as it was (22.3% before, 22.4% after), and
the others but one. **One lane's margin pays for it**: 85.4% to 90.0% for 1%, and 55.4% to 73.3% for 2%. Its two groups
are all of its sample, so nothing but their own rows can vouch that no cheap shipment has a dear quote.

## Wrong turns

- A product's corner was first given to all of a row's partners. In a many-to-many shuffle a Pareto total went from
  ±5.5% to ±64%. A product of two inputs now counts for one match, and it is ±5.7%.
- `1 / (x + 14)` was taken to come within 1/10,000 of zero, and still covered 64% in the few runs that stated an
  interval. A divisor that runs through zero comes as near as the table has rows.
- The sample's own kurtosis was taken about zero, which hides everything in a value that is far from zero.

## Other layouts

With events sharded by lane, `price_against_market` had no interval. A shuffle multiplied a rate for each *row* by its
count of *keys*, and there a key is a lane. It now goes by rows, and is within 1% with 56 to 63% of 20 million events
read (`90053af`). One lane's margin is in [heavy-join-keys.md](heavy-join-keys.md). One carrier's market has no interval
in any layout at that size, and should not: the whole join is a few dozen rows or fewer.

[Later](checks/blind-spots.md), every group came to allow for more than the ordinary values. What is still unseen is listed in [docs/intervals.md](../docs/intervals.md#what-no-sample-can-see).
