# An hour of small writes

The scenario `long_feed`, seed 1: 30 small writes and two queries a second, on three workers and a coordinator of 1,000 MiB each. The rest of the host was busy, with a load average of 49 to 454.

## The first run, on 242eba6c

It failed. The cluster and its clients had two cores, and filled them from the 30th minute.

| From minute | Queries' p50 | p99 | Writes' p50 | p99 | The nodes' cores | Coordinator's MiB | Fullest worker's |
|---|---|---|---|---|---|---|---|
| 0 | 0.07 s | 0.42 s | 0.02 s | 0.09 s | 1.03 | 322 | 271 |
| 10 | 0.10 s | 1.08 s | 0.03 s | 0.25 s | 1.38 | 565 | 416 |
| 20 | 0.24 s | 2.04 s | 0.05 s | 2.27 s | 1.65 | 631 | 431 |
| 30 | 0.69 s | 11.32 s | 0.18 s | 28.39 s | 1.85 | 838 | 443 |
| 40 | 1.24 s | 7.26 s | 34.55 s | 60.06 s | 1.89 | 963 | 485 |
| 50 | 2.95 s | 11.25 s | 53.40 s | 60.46 s | 1.87 | 1,012 | 493 |

Of 108,000 writes, 26,886 took over 5 s and 8,336 failed or timed out. Twelve streams were silent for 1.5 s. The last answers differed from the reference, which counted the failed writes too. The scenario now makes that comparison only if none has failed.

A worker had 34,000 segment files and 27,000 side files after 15 minutes, and 79,000 and 61,000 after 40. Profiles showed what grew with them and with the log:

| Where | What | Mended by |
|---|---|---|
| Coordinator | Each load looked through every version for its id. | [An index](../a-history-in-little-memory.md) |
| Coordinator | Upkeep went through every earlier file each second. | A rest between passes |
| Worker | Making a side file measured every segment's file, and copied and sorted the list of side files, on a query's thread. | The side files' budget, which is counted in the background |

## The first 27 minutes, with the coordinator's mends

This build was lightly optimised, lacked the worker's mend, and had four cores, so its times cannot be set beside those above. It was stopped early, and so has no verdict. No write failed.

| From minute | Queries' p99 | Slowest write | Coordinator's cores | Its MiB | The workers' cores |
|---|---|---|---|---|---|
| 0 | 0.15 s | 0.49 s | 0.57 | 102 | 0.66 |
| 5 | 0.74 s | 0.46 s | 0.62 | 162 | 0.82 |
| 10 | 0.30 s | 0.23 s | 0.65 | 229 | 0.91 |
| 15 | 0.51 s | 0.82 s | 0.66 | 248 | 0.99 |
| 20 | 0.55 s | 0.38 s | 0.70 | 294 | 1.11 |
| 25 | 0.47 s | 1.01 s | 0.69 | 316 | 1.13 |

**No whole hour has been run with the mends.** Each worker still lists all its files every 5 s for upkeep, and every 10 s for its side files.
