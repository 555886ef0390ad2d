# Intervals with no test of the stored order

The checks of [the fix for AA01](../bugs/aa01-rows-that-follow-the-stored-order.md), and of the two costs that [the fixes before it](what-the-fixes-after-a220714-cost.md) had.
*Before* is `6d0ddfd`. The machine was busy with other work throughout.

## The two costs

- **`top_carriers` took 3.8 times the CPU.** Over half of that went to listing cells and seeking them, though each key is one row. Blocks need neither.
- **Small groups were up to 174 times as wide.** A barely met group's mean spanned its column's whole range, with outliers that had all been read. It is now widened by as much as its count may be overstated.
  That still leaves the smallest groups 12 to 15 times as wide as at `a220714`, where they were ±5,000% and more and [could cover 83%](../bugs/aa05-curves-and-steps.md).
  Where units are blocks, the range of the values that are unread would be a tighter bound. It was not built.

## Widths

`../shared/acceptance/run slack --runs 40 --workers 4`, once each. The figures of `a220714` are those of the earlier check, on six workers.

| Median half-width, ±% | 8M: `a220714` | Before | After | 20M: `a220714` | Before | After |
|---|---|---|---|---|---|---|
| `margin_per_lane`, large | 17.5 | 18.4 | 11.0 | 5.5 | 5.36 | 6.65 |
| middling | 4,170 | 265,000 | 15,100 | 1,960 | 3,110 | 1,360 |
| small | 10,600 | 473,000 | 162,000 | 5,170 | 894,000 | 64,200 |
| `revenue_by_month` | 1.93 | 1.95 | 1.94 | 1.1 | 1.23 | 1.23 |
| `margin_share_by_region`, large | 5.17 | 5.38 | 3.51 | 2.66 | 2.57 | 1.77 |
| `one_lane_spot_or_contract` | 48 | 64.1 | 135 | 19.5 | 32.3 | 44.5 |
| `top_carriers` | 7.01 | 6.88 | 6.94 | 1.22 | 1.19 | 1.16 |
| `price_against_market` | 3.67 | 4.07 | 3.68 | 1.77 | 1.98 | 1.97 |
| `one_carriers_market` | | | | 772 | 40,800 | 4,120 |
| *Times wider than need be: the median query* | 2.42 | 2.58 | 2.13 | 1.29 | 1.61 | 1.61 |
| *`margin_per_lane`, large* | 3.55 | 3.49 | 2.81 | 3.32 | 3.34 | 2.09 |

Each run draws its own lane and carrier, so the rows of those two queries compare different questions.

## CPU

A rough guide only: lightly optimised builds, 20 million events, two workers on four cores, layout `fixed`, not taken in turns. Each figure is the mean of six queries, in core-milliseconds, and a range is of several such runs.
*By own key* are the events sharded by `event_id`. Before, they were read by ranges.

| Query | To ±1%: before | After | To exact: before | After |
|---|---|---|---|---|
| `margin_per_lane` | 303 to 332 | 422 to 597 | 485 to 528 | 727 to 772 |
| `revenue_by_month` | 332 to 345 | 228 | 542 to 568 | 355 |
| `margin_share_by_region` | 213 to 252 | 283 | 207 to 213 | 263 |
| `one_lane_spot_or_contract` | 92 to 100 | 108 | 90 to 100 | 108 |
| `top_carriers` | 310 to 317 | 132 to 133 | 372 | 183 |
| `price_against_market` | 825 to 862 | 697 | 1,012 to 1,052 | 877 |
| `one_carriers_market` | 132 to 147 | 117 | 142 to 153 | 120 |
| By own key: `revenue_by_month` | 80 to 85 | 162 to 187 | 102 to 113 | 282 to 292 |
| a mean by `event_type` | 20 to 22 | 52 to 57 | 157 to 163 | 193 to 203 |
| a mean by `lane_id` | 112 to 160 | 348 to 421 | 313 to 342 | 655 to 728 |

In steps of a sixteenth, the queries that were read by ranges take 2.2 to 3.6 times as much. Not measured: larger tables, and a cold disk, of which a first round now reads most blocks of its columns.

## Coverage

`../shared/acceptance/run coverage --faults --rows 4e6 --runs 100 --workers 4` passes. Its lowest entry is 96.2%, and `one_carriers_market` had no intervals to judge.

The test behind `make coverage`, with `RUNS=100`, passed at its first and only run, and made [the table](../../docs/coverage.md).
It ran just before the commit that the table names was rebased, which changed nothing of the sampler or the estimator.
