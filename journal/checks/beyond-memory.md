# Out of memory, on separate machines

**The target is missed.** It was a p99 under 5 s for 200 analysts, with the bytes that the mix reads four times the workers' memory. The cluster does not carry them even where the two are equal.
These runs had queries take their slices in a common order, which [broke the promise of coverage](../bugs/i14-shared-samples.md). Expect more reads without it.

4 billion events by `quote_id`, in two copies and 64 partitions, on 16 machines of 4 cores, with disks capped at 3,000 requests and 250 MiB a second. Three more machines had the coordinators. Loading took 3 minutes, and two
projections, made by hand, 5 more. The mix reads about 30 GiB of one copy, by arithmetic on its dates and columns. A cgroup held each worker's heap and page cache, though not its program.

| Data to memory | MiB a worker, and `--memory` | Commit | Load | Outcome |
|---|---|---|---|---|
| 4 | 480, 700 | `0cd5ec8` | Warm-up | Five queries usable in 0.6 to 2.3 s, cold. `price_against_market` was refused for memory. |
| 4 | 480, 700 | `0cd5ec8` | The other six, at the analysts' rate | Overloaded within a minute. The heap took 330 MiB. |
| 2 | 960, 1,400 | `0cd5ec8` | 200, slow machine, faults | 139 answers and 99 failures in 120 s. The heap took 750 MiB. |
| 2 | 960, 1,600 | with `b81041c` | 200, slow machine | 101 answers in 30 s, p99 13 s, 78 waiting. The heap took 600 MiB. |
| 1 | 1,920, 1,900 | the same | 200, slow machine, faults | 154 answers and 69 failures in 120 s, at 17 KB a request. |
| 1 | the same, warm, `--share-reads true` | the same | 200, slow machine, faults | 305 answers in 90 s, none failed, p99 54 s and rising, at 85 KB a request. |
| 1 | the same | the same | 50, slow machine, 150 s | 262 answers, none failed, p99 6.2 s, and 2.9 s for the headline. **Void: 5 of 20 exact answers were wrong.** |

Each run of 200 was stopped once it had missed. The wrong answers came from [a defect of shared reads](../reading-from-disks.md#wrong-exact-answers), which is mended, but no run has been repeated since.
In the last run the three queries with enough runs to judge covered 95.6% to 96.8% in their large groups.

The disks were at their caps in every overloaded run. Two things fill them or the memory:

- A worker's heap is 300 to 800 MiB under this mix.
- `price_against_market` searches its whole window for heavy keys at each new date: 6 to 14 s, and about 1 GB from each disk. `one_carriers_market` may need most of its window, which took 12 s at a ratio of 4.

So give workers more memory than the mix reads, and 2 GiB each at least. To repeat it, add the step `confine` to [the trial](../../docs/separate-machines.md).
