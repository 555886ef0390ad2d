# The baseline

The tag `baseline` is `10e664c`, the first commit that streamed the headline query from a first estimate to an exact
answer equal to DuckDB's, on a cluster of real processes.

Both builds loaded the same 400 million events (`ballpark generate --events 400e6 --seed 21`) into 6 workers with 2
copies, side by side, in 70 s each. They were then asked in turn. The figures are core-seconds of all nodes. The
32-core host was running the tests too (load 35 to 70), so only the ratios mean anything.

| Headline, three alternating runs of three queries | `baseline` | After the last fix |
|---|---|---|
| To usable | 4.53, 4.17, 4.41 | 1.58, 1.54, 1.49 |
| To exact | 8.45, 8.57, 8.68 | 8.69, 8.57, 8.47 |
| Seconds to usable | 0.37, 0.36, 0.41 | 0.24, 0.21, 0.21 |

| To usable, one query each | `baseline` | After the last fix |
|---|---|---|
| `revenue_by_month` | 0.74 | 0.28 |
| `margin_share_by_region` | 0.84 | 0.48 |
| `one_lane_spot_or_contract` | 1.15 | 0.66 |
| `top_carriers` | 1.39 | 0.46 |
| `price_against_market` | 35.1 | 11.6 |
| `one_carriers_market` | 4.83 | 3.41 |

So the headline is usable for 2.8x less, and is no cheaper to finish: [the focus](../focus.md) gives back what the other
changes gained.

These were taken by sending the queries with `"until": 0.01` and without, and reading the nodes' CPU from `/proc`.
[Later runs on a quiet host](#on-a-quiet-host), where the client decides what is usable, gave 3.3x to 7.5x at `ed6c344`, and 2.6x to 5.3x at `977c40f`.

## On a quiet host

`baseline` (`10e664c`) and `977c40f` ran in turn on one host, with the same seed in each pair. The later build drives and
judges both: give `scripts/measure` the baseline's binary.

| Runs 1, 2, 3 | `baseline` | `977c40f` |
|---|---|---|
| Analysts, calm: mix p99, s | 11.2, 15.2, 15.4 | 0.57, 0.69, 0.89 |
| Headline p99, s | 7.1, 9.2, 8.0 | 0.36, 0.51, 0.57 |
| Queries | 241, 233, 231 | 336, 287, 301 |
| Headline alone to usable, core-s | 5.06, 6.35, 5.02 | 0.96, 1.48, 1.96 |
| Seconds | 0.30, 0.39, 0.29 | 0.15, 0.20, 0.24 |
| Headline alone to exact, core-s | 9.77, 11.91, 10.93 | 8.47, 12.50, 9.02 |
| Seconds | 0.56, 0.74, 0.67 | 0.59, 0.82, 0.61 |
| `price_against_market` to exact, core-s | 60.3, 57.1, 60.2 | 8.2, 6.9, 8.5 |
| Loading, core-s | 599, 462, 466 | 540, 559, 557 |
| Seconds | 81, 71, 76 | 48, 50, 50 |
| Peak memory, GB | 32, 33, 33 | 13, 13, 13 |

The headline's exact answer is about as dear as it was, and in two pairs of three loading took a fifth more CPU.
The baseline's analysts asked for only 40 s, and were served 4.7 to 5.0 queries a second.

At `47d50e8` the headline took [2.4 times](../winning-the-rows-back.md#against-the-first-version) less CPU to usable than the baseline.
