# Reading less: strata that a query makes for itself

## The problem

With whole keys read evenly, the headline was usable only after half of its window at 400 million events
(`baseline`: 105 million events). The twentieth lane sets that pace, and has half a percent of the rows. The
profile was flat, with no function over 13%, so no faster loop would have changed much.

## Options

| Option | Outcome |
|---|---|
| Whole keys, read evenly | `baseline`. Still there, as `"without": ["focus"]`. |
| Strata on disk, for the busy values of a declared column | **Not built.** Somebody must declare the column, it serves one column only, and it multiplies segments, which turned out to be the main cost at 2 billion rows (below). |
| Thinning within keys | **Not built.** A key's events are already folded into one row as they are decoded. What costs is the work for each key, and thinning reads *more* keys. That is an argument, not a measurement. |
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

## Wrong guesses

- I expected 3x on the headline, and got 1.6x. A fifth of the rows are joined, but nearly every page holds one of
  them, and a fifth of the time is the first touch of those pages. Only strata on disk would avoid that.
- Prefetching the next page moved that cost and did not lower it (`38e60e3`, removed in `cda9d45`).
- Catching up by listing the rows to keep cost 9.4 to 10.8 core-seconds. Decoding all and dropping a few costs 8.9.
- On one data set the focus never began. The twentieth lane was nearly all one hot key, had no interval, and so
  every group counted as its rival.
- Six loads of a table each cut 32 bands of time, which made 9,443 segments at 2 billion events, and a slice of
  128k rows was then 85 small pieces. Bands now span a month or a million rows: about 1,900 segments.
