# Percentiles: a histogram, with a variance from bundles of pairs

## The problem

Every other estimate is a smooth function of a few sums, whose variance comes from paired slices. A median is
not. Its interval follows from one for the share of rows below a threshold, which *is* a ratio of sums. But the
threshold differs for each group, and is not known until the sample is in.

Rejected on paper: a measure for each threshold, as moments cost the square of the number of measures; and the
bucket as one more group key, which gives each bucket's variance but not that of their sum.

## Two ways, both built

Both keep a histogram for each group, with buckets up to 0.4% wide, and round bounds outward to a bucket's edge.

1. **A bound** (`cc80656`). At worst each key lies wholly on one side of the threshold, so the share's error is
   at most `max(p, 1 - p)` times the relative error of the count, which is known. A bucket is two numbers.
2. **Bundles** (`b05589b`). Pairs are tied into 16 bundles, and each bucket keeps the sum of its pair differences
   in each. Any threshold's variance can then be measured, on 16 degrees of freedom. A bucket is 18 numbers, of
   which only those that are not zero travel.

Median half-width of the 20 largest of 100 lanes, over 100 seeds, at 2 million events
(`cargo test --release --workspace --test cluster sql::intervals -- --nocapture`):

| | Bound, first | Bundles, first | Bound, stopping | Bundles, stopping |
|---|---|---|---|---|
| Median margin, which is alike within a quote | 44% | 29% | 2.9% | 2.1% |
| Median weight, which is not | 37% | 9.6% | 2.6% | 0.72% |
| 90th percentile of cost | 16% | 13% | 4.8% | 2.4% |

Both covered 99.9% or more. Bundles stay: an interval 3.8 times narrower is about 14 times fewer rows. I had
expected the bound to be close for medians. It is so only where a key's rows are all alike.

Coverage that high means that the intervals are still wider than they need be. They carry the widening for skew
that sums need, though a share cannot be skewed much, and the rounding to buckets.

## The exact answer

A histogram cannot give every digit, so when the rounds end the query is run again on the exact-only path. Its
aggregate there counts each distinct value rather than keeping every row. The same second pass serves the
variance of floats, where sums of squares lose digits. That of integers and decimals needs none: both sums are
exact, and `n·Σx² − (Σx)²` is taken in 256 bits.

Not done: the second pass could be told the last interval, and keep only the values inside it. Histograms are not
kept across a shuffled join, so a query with a percentile gathers its large side instead.
