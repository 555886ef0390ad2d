# What a segment names as hot or extreme

Sampling relies on two lists in each segment's footer. Too short a list gives dishonest intervals, and too long
a one is read by every query. These rules were chosen by reasoning, and each is held by a test in
`crates/storage/tests/storage/set_aside.rs`. Only the figures below were measured.

## Extreme rows

A value is extreme when it lies over 10 winsorised standard deviations (1% each side) from the centre.

- On 6 million reference events, which have 43 revenues over 30,000, three builds listed 45 to 48 rows of
  revenue and none of any other column, the Zipf-distributed ids included. None was left unlisted.
- The first version took the scale from all of a segment's rows. But the hottest key holds 0.5% of a table,
  which is a quarter of its own partition out of 64. If it is also expensive, it sets the scale and hides
  every other extreme. Hot keys now have no say in the scale, and their own rows are judged by their own.
- A load of three rows has no scale, and may be nothing but extremes. It borrows that of the largest earlier
  segment. The cost: a column that only grows, such as a row id, can look extreme in a small load.
- A list holds 0.1% of the rows, from 8 to 512. Beyond that only the farthest half of that many are listed,
  and the rest are left to sampling, which is warned of them (see `breaking-the-intervals.md`).

## Hot keys

A key is hot with more rows than 20 times the median key's, and more than 32, counted over its whole load and
the earlier segments that the builder is given.

The median is taken afresh at every load, from a window of positions across the old and new rows. Keeping each
load's median in its footer would be cheaper, but is wrong when every key grows at once, as with a thousand
devices that each report daily: all of them would soon be hot. NULL keys are left out, since each counts as a
key of one row and a modest share of them would pull the median to 1.

On those 6 million events, a segment has 188 hot keys on average. The data has 1,000 standing quotes, but at
that size most of them are too small to qualify.

## Loads that run at once

They do not see each other. Sixteen loads of 450,000 rows, each with 30 rows of the same 40 keys, named none as hot,
and the first intervals of those keys' groups covered **0%** (40 runs, two partitions so that no compaction mended it).

Counting again at the commit needs a second pass that can itself be overtaken. Counting in the query reads every key.
So each footer lists up to 128 *warm* keys, of over three times the median, with their rows, and a query adds those
up as it cuts a partition. The same loads now cover 97.7% (`e6bb7b1`). The suite holds only the sum, in
`set_aside.rs`, since smaller loads are compacted within a second.

## Keys just short of hot

One key in 100 with 32 rows, among keys of one, is a quarter of the table and not hot. A mean covered 79% early on,
and as much when those keys were a partner's. Each load now records the kurtosis of its keys' sizes, and a group
waits until it can expect five of the keys that carry it: 96% at the first interval.

The pieces of a hot key were such keys too: 16 rows or more, among keys of two. "A key that grows hot over 20 loads"
covered 94.5% early on in 1,000 runs. Pieces now follow the median key, up to 16 rows, and it covers 99.6% in 300.

Since `e1e220c` the list takes any key above the median, and the largest warm keys are read in full
([closing-the-blind-spots.md](closing-the-blind-spots.md)).

Since `283f22d` a value is extreme from 7 deviations, a key is warm from twice the median, and the keys of loads that ran at once
are counted by the first query to read them ([the-largest-key.md](the-largest-key.md)).
