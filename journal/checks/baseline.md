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
[Later runs on a quiet host](../../docs/performance.md#the-baseline), where the client decides what is usable, gave 3.3x to 7.5x at `ed6c344`, and 2.6x to 5.3x at `977c40f`.
