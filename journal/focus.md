# Reading less: strata that a query makes for itself

## The problem

With whole keys read evenly, the headline was usable only after half of its window at 400 million events
(`baseline`: 105 million events). The twentieth lane sets that pace, and has half a percent of the rows. The
profile was flat, with no function over 13%, so no faster loop would have changed much.

## Options

| Option | Outcome |
|---|---|
| Whole keys, read evenly | `baseline`. Still there, as `"without": ["focus"]`. |
| Strata on disk, for the busy values of a declared column | Tried in `a00250c`, removed in `0470656`: [below](#strata-on-disk-and-thinning). |
| Thinning within keys | The same. |
| **Focus**: strata made by the query | `d3ed407`. Chosen. |

After the first round, the groups that may be among the 20 largest are known. Each gets its own count of pairs,
and later rounds test the stored group column, once for each key, before decoding anything else. A group lies in
one stratum, so the estimator needed only a fraction for each group. Partners are then read only at the positions
where rows are left, which also made selective aligned joins cheap.

## Numbers

Core-seconds of all processes, 400 million events, 6 workers; three alternating runs of three queries each. The
host was badly overloaded (load 300 to 600), so trust the ratios only.

| | To usable | To exact | Share of the driver joined when usable |
|---|---|---|---|
| Headline, even | 3.28, 3.55, 3.56 | 5.64, 6.06, 6.26 | 50% |
| Headline, focused | 1.93, 2.24, 2.42 | 8.76, 8.89, 9.04 | 11% |
| `top_carriers`, even | 1.70, 2.39, 2.66 | 2.70, 2.99, 4.12 | 44% to 50% |
| `top_carriers`, focused | 0.38, 0.43, 0.68 | 1.52, 1.84, 2.21 | 10% |

It is a real trade-off. The headline costs 1.5x more to exact, because slices are visited twice. With nine queries
in ten cancelled, its mean cost falls from 3.7 to 2.9. And the small groups' intervals stay as the first round left
them, about ±20% at the median, until the query goes on.

## Searching each pair once

The rounds' log showed that a focused pair costs 25 to 30 ms whether it is read for 29 lanes or for 5: the search
is the cost, and the rows that it finds are nearly free. Yet each lane was aimed at just what it needed, by an
error measured on one pair. Half of them fell short, and the next round searched pairs 4 to 16 all over again.
Two lanes that are nearly all one hot key had no interval yet, and crept forward by fourfold steps.

So (`7fdd4e8`) each value now goes twice as far as it seems to need, but none beyond a common horizon, from which
the next round carries on. The first horizon ignored the greatest quarter of the needs, since the worst of 27 noisy
errors is too bad ([it no longer does](winning-the-rows-back.md#foreseeing-the-width)). Asked in turn with the build before, 12 queries each, the headline took **0.69x** the CPU to
usable (1.09 against 1.58 core-s, on a busy host), and one round fewer.

With 256 partitions the headline still took five or six rounds, for two reasons. A lane that is mostly one hot key gets
an interval only from some twenty pairs of that key's partition, however small they are, so where the first errors are
well measured it now goes that far at once. And reading such a lane took the intervals of *all* the others away: the
kurtosis that warns every group was pooled over whatever rows were read, and a focused round's are no fair sample. Only
even rounds add to it now. Together: 3.8 to 1.5 core-s, and two rounds.

## Strata on disk, and thinning

`scripts/layouts.py` at `a00250c` makes both from the same 400 million events, for the real engine to load.

- **Strata.** Lanes 1 to 7, 8 to 63 and the rest lie in segments of their own, and a focused round skips a segment
  whose range has no chosen value. The quotes are not stratified, since nothing verifies that a key has one lane.
- **Thinning.** A table with an eighth of each key's events is what a thinned table's first pass would read. This
  flatters thinning: the engine takes that table for the whole, and owes no variance for the rest.

Core-seconds to usable and to exact, of three clusters asked in turn with the same literals and seeds. Means of 9 and
of 3, on a busy host.

| Query | Whole keys, focused | With strata | Thinned | To exact: whole keys | With strata |
|---|---|---|---|---|---|
| `margin_per_lane` | 1.14 | 1.01 | 5.05 | 7.22 | 7.17 |
| `revenue_by_month` | 0.47 | 0.49 | 0.21 | 1.43 | 1.47 |
| `margin_share_by_region` | 0.68 | 0.65 | 1.09 | 4.80 | 5.31 |
| `one_lane_spot_or_contract` | 0.62 | 0.27 | 0.95 | 1.10 | 0.47 |
| `one_carriers_market` | 1.59 | 1.76 | 0.38 | 1.74 | 1.88 |
| These five, by their weights in the mix | 0.90 | 0.81 | 2.74 | | |

Without the focus the headline took 3.63 on whole keys, and 5.40 thinned. Strata took the same disk (5.1 GB) and 1,812
segments against about 1,000. Their load took 73 s against 52, on a busier host.

**Thinning loses.** The variance lies between keys and so does the cost, and a thinned key costs as much and says
less. Its two wins are the queries that join nothing by key, and `one_carriers_market`'s is void: it ran to the
thinned table's "exact" answer, which is not within 1% of the true one.

**Strata win 10% of the mean, and nothing at the tail**, which is `one_carriers_market` and `price_against_market`.
I had expected 2x on the headline. But the quotes are still searched, and the rows that are found cost what they did. The
one real gain, a filter on the declared column, is ordinary clustering. That is too little for asking whoever
loads a table to foresee its questions, so the focus stays alone.

## The analyst's own focus

A query's strata can be changed while it runs, which those on disk cannot. `PUT /v1/query/ID/focus` names groups
that take the place of the twenty largest. Lane 417 of 400 million events went from ±25% to ±2.9% in 86 ms, and
the share of the events that was joined rose from 1.566% to 1.572%. Sending the focus with a resume token would
have needed no new call, but it reads everything again, and shows nothing until it is as far as before.

## Wrong guesses

- I expected 3x on the headline, and got 1.6x. A fifth of the rows are joined, but nearly every page holds one of
  them, and a fifth of the time is the first touch of those pages. I thought that strata on disk would avoid that.
- Prefetching the next page moved that cost and did not lower it (`38e60e3`, removed in `cda9d45`).
- Catching up by listing the rows to keep cost 9.4 to 10.8 core-seconds. Decoding all and dropping a few costs 8.9.
- On one data set the focus never began. The twentieth lane was nearly all one hot key, had no interval, and so
  every group counted as its rival.
- Six loads of a table each cut 32 bands of time, which made 9,443 segments at 2 billion events, and a slice of
  128k rows was then 85 small pieces. Bands now span a month or a million rows: about 1,900 segments.
