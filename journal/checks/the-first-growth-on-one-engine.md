# The first growth on one engine, at 6b3303b7

## Full runs of `make test`

| Commit | Outcome |
|---|---|
| `12710f90`, the merge | Passed. |
| `58a4d33a` | Two failed. The control of `shuffle::a_hot_key_*` met its limit exactly, probably with seven ranges, and was replaced by one that a second model checked. `test_AF02_a_not_in_*` was [refused for memory by chance](../bugs/a-frugal-attempt-near-a-nodes-limit.md), which is mended only in part. |
| `6b3303b7` | Passed, in 22 minutes after its build. The aim is 20. |

## The backfill that held 14 times in 20

The `LIMIT` in `test_a_large_table_with_a_key` gives one of some dozens of batches, and the seeds are fixed. The failing batch was found again. Over 600 seeds it held 568 times, with a mean of 10,030 for 10,000,
and a standard deviation of 1,140 where theory has 1,127. So the interval is honest and the test was too small. It now has 200 runs, and asks for 87% where it asked for 71%. A second model checked that.

## Targets

| | Target | Figure | |
|---|---|---|---|
| The mix at 100 million events, against DuckDB's CPU | 27 to usable, 10 to exact | 26.4 and 12.0, in one run beside two clusters of 128 workers. The merge had 21 to 24, and 9.4 to 10.2. | missed |
| The p99 at 4 billion, and at 40 | 2 s, and 5 s | [44 s, and not reached](../where-the-time-goes.md), both before this work | missed |
| Laying out, from 32 to 128 workers | Workers to the power 1.3 | [1.22](../laying-out-by-one-shuffle.md), once, on a lightly optimised build. It was 2.83. | met |
| The same on the release build | | 0.99, once | met |
| A small write, from 32 to 128 workers | Workers to the power 1.25 | [A load 0.40; but an `UPDATE` of a tariff 1.55 in bytes, and of quotes 1.43 in CPU](../small-writes.md) | missed |
| `many_workers`, `many_workers_restart`, `overload_fixed` | They pass | [All three fail](../one-budget-for-lateness.md), with no wrong answer. The first has a median of 30 s from when a projection is begun. | missed |
| Calm after a restart without side files | 30 s | 25 s at 3 queries a second, and over 40 at 6.6 | missed |
| A scan that keeps moments | As a plain one | [1.2 to 1.4 core-s](../the-way-to-exact.md), from 3.1 to 3.8. A plain one takes 0.7 to 1.0. | in part |
| Codes beyond memory, the cold start, the loop | | No gain on release builds | missed |
| The many-to-many join to exact, at 100 million | 0.5 core-s | [1.0](../joining-by-cell.md), from 1.25. On 32 workers 2.5, from 7. | missed |
| The 500 largest lanes within 5% | 0.25 core-s at 200 million | [0.6 to 0.7](../orders-by-value.md) at 100 million | missed |
| Everyday queries | Twice DuckDB's CPU, or 10 ms | [10 to 14 ms](../everyday-queries.md) for a `LIMIT` or one key, and 15 times for the latest rows | missed |
| Services | Six crates | [Two](../services.md) | in part |

## Not checked on this commit

- The outside checker of promises, coverage under faults, and most fault scenarios beyond the short ones. [The merge had them](the-promises-on-one-engine.md).
- The whole coverage table. **Orders by value and rows as squares are on by default without it**, though the aim was to pass it first. The coverage tests of `make test` pass.
- Anything on separate machines.

## Next, in order

1. Those checks.
2. Take dealing out of urgent rounds. It spoils both the restart and the first askings on 400 machines.
3. Have a load repeat its slowest builds. That is also the cure for a hung `fsync`, on which `sick_side_files` fails.
4. Four billion again, with its judge. Forty billion only once loading and laying out fit what is left of the budget: 567 core-hours, where a run of the merge would take 700.
