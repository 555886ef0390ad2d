# Decoding less

## The problem

After [the focus](focus.md), the headline's profile was flat, but a tenth of it was the allocator and much of the rest
was per-range work: a slice is some 160 short ranges of hot keys beside its 17 long ones. And `one_carriers_market`
decoded every column of 100 million rows, and probed a hash table with each, to keep almost none.

## How it was measured

The host was shared, and the same binary varied by 2x from minute to minute. Restarting one cluster with each build in
turn could not tell 10% from noise. So two clusters held the same 400 million events, each query was put to one and
then the other with the same seed, and the figure is the median of the ratios, over 9 to 12 queries. Two clusters of one
build gave 0.97 to 1.03.

## What was tried

| Change | CPU to usable, against the build before | |
|---|---|---|
| All of a segment's ranges are read together, and a test of a per-key column keeps ranges where it listed rows (`dc5702e`) | 0.83 and 0.90 on the headline, by restarts. In pairs, 1.00 on `one_lane_spot_or_contract`, where I expected most. | Kept: seeking needs it |
| Prefetching a read's pages, for the third time | 1.00 to 1.05 on five queries | Dropped |
| Compiling for AVX2 | 0.93 to 0.99 on six | Dropped: too little to give up older processors for |
| Sifting the driver by each key of a gathered lookup (`544dffb`) | `one_carriers_market`: 2.1 against 3.9 core-s in the mean of 8, and 0.74 in the median | Kept |
| Touching a large hash table's slots a block ahead, and remembering the last short strings | 0.88 on `price_against_market`; 0.95 on `margin_share_by_region`, and 0.90 to exact | Kept |
| Tests that hold their tables by value, so that loops need not reload them | 0.98 to 1.04 on five | Dropped |

A *sieve* is one bit for each hash of one key column. Testing the columns one at a time passes more than testing the
whole key would, but the first test reads one column only, and where that is stored once for each key it reads no row. Each
task tries every key, keeps those that drop over half of the rows, and puts the best first.

## Wrong guesses

I counted the cycles that the headline should take, and came to a third of what it does. I blamed the allocator, then
memory latency, then the instruction set, and each was worth under a tenth. The gain that mattered came from reading the
log of the rounds instead of the profile: [a third of the work was done twice](focus.md#searching-each-pair-once).
