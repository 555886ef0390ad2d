# Exploring analysts on 100 million events, after joined columns

Two hundred analysts who seldom ask the same thing twice, on a wide table with five joins, with faults. Four workers had 16 cores of a quiet machine and
their files in memory. Each run had 40 s of warming and 120 s of questions. `c173364` and `a5f20576` took turns, three times each.

**No run gave a verdict.** Each was ended at a time limit of 316 s, while its answers were being audited, and the later build's percentiles were not kept. So
its p99, its cost beside DuckDB and the corrections' waits are unknown. A repeat needs ten minutes or more for each run.

| Build | Waits, s, in three runs | Usable only when exact | Loading, core-s |
|---|---|---|---|
| `c173364`: the p99 of the last minute | 13.7, 13.7, 7.5 | 25%, 26%, 25% | 488, 364, 409 |
| `a5f20576`: the slowest query after warming | 4.8, 5.4, 3.0 | 14%, 16%, 13% | 536, 494, 479 |
| The same, with two corrections a second | 5.7, 5.7, 5.3 | 14%, 14%, 13% | 534, 493, 495 |

The later build's two clusters loaded and ran side by side, on 16 cores each, and the earlier build ran alone. So the fifth more for loading may be the company's.

No query failed. Of the 18 slowest, 16 have `COUNT(DISTINCT shipment_ref)` or a percentile by lane. The other two are a mean and a standard deviation by lane.

## Memory on small workers

[The check after masks](the-check-after-masks.md) found exact queries crowded out of workers of 700 MiB. Two causes have been mended: [partners that no budget counted](../bugs/partners-that-no-budget-counted.md),
and an allocator that rounded each size up twice, which cost 8 to 18%. With the second alone, the slowest query took 23 s in place of 36, in one pair of runs, but refusals fell only from 25 to 21,
where the build before these changes has one or two. Arrow's buffers, which are aligned to 64 bytes, still take 14 to 19% more than they did. And a compaction's record of where rows
have moved (`cluster/load/moves.rs`) is kept for three minutes after its commit, with up to 38 MiB.
