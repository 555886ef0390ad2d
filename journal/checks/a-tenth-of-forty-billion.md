# A tenth of forty billion

## The problem

The main job at its own size, 40 billion events on 400 machines, costs 14 core-hours a minute. So it was rehearsed with 4 billion on 40, and was to be run once that was dull.
It never was, and **the large run was not made**. [The report](runs-on-separate-machines.md) has every run. They cost 411 core-hours, three quarters of it on 1,000 workers.

A tenth of the machines with all the analysts is harder than the whole in one way: a usable answer reads about as many rows whatever the size, and has a tenth of the cores.
But runs to exact, the outliers that a round lists and a partition's design all grow with the data, and they were more than half of the work.

## Where the time went

Core-seconds for one query alone, at 4 billion events.

| | Rehearsal 1 | Rehearsal 2 | What changed |
|---|---|---|---|
| The headline to exact | 106 | 64 | Narrower sums, `23dc15f` |
| `one_lane_spot_or_contract` to usable, the first time | 16 | 1.4 | A projection's outliers are not sought in every segment, `23dc15f` |
| `price_against_market` to usable | 104, then 34 | 38, then 24 | Below |
| The quotes that it read for that | all | 6% to 13% | |

A busy worker's machine in rehearsal 2 spent 61% of its time in threads that compute, 14% in network threads, 15% in the tunnels and 5% in the kernel's search for idle pages.
No function had over 8%. About 8% was the design of the events' own partitions (`heavy_keys`, `rows_of_each`), which every small load made the workers forget. `f48cbe4` keeps it.
Rehearsal 3 was to measure that, and had one half-minute before it lost its data. That was no better than rehearsal 2's first, on 36 machines.

## The bound of a shuffle

`price_against_market` is one query in twenty, so it decides the p99. With 1.6% of the events read, its interval was ±0.9% for the variance and ±3.9% for the bound on unread rows.

A right row can add as much as its partners on the left weigh, which is estimated from their sample. Each sampled row counted for its size, and the sum was divided by the ordinary chance of being read.
But a row that is 64 times as large is also read 64 times as soon, so it counted 64 times too much. Each is now scaled by its own chance.
On 100 million events, with both sides read alike, the relative half-width was:

| Read | 1.6% | 3.2% | 6.4% | 9.5% |
|---|---|---|---|---|
| Before | 99 | 25 | 6.2 | 2.7 |
| After | 1.6 | 0.78 | 0.39 | 0.26 |

The tests of coverage passed as they were. The rule for finishing the right side also counted left rows that fail their filters, and no longer does (`a5f700a`).

## A partition with two slow holders

On 1,000 workers, throughput stayed near 4.5 answers a second with the median machine half busy. Five slow machines among 100 are expected to hold both copies of one partition of 512, and they did.
All of its work then has a fifth of a core. With one of the two restored, throughput rose to 5.5 and the median fell from 13 s to 7.

That is not all of it. A coordinator has 12 urgent stages out at that size, so slow stages limit throughput however idle the workers are. We suspect the owners of shuffles, whose one thread is held by
a meeting while their partition waits, and did not get to show it.

## Not built

- **A stand-in for a partition whose holders have all long been slow.** Any worker can fetch its segments, so a merging node could offer one more holder. It must not happen on a passing slowness,
  since the fetch falls on the slow holders. The scenario `every_copy_slow` would then need another way to keep every copy slow. Three copies do as well, for half as much disk again.
- **Another copy for a task that finds its worker out of memory.** The error counts as the user's, so one crowded owner failed queries that needed little.
- **Owners that grow with the cluster.** There are 64 at most.

## A false premise in that bound

A reviewer found that it took a row's size from its *unit's* class. But a key's class is its rows' sizes over the usual number of rows, so an outlier in a short shard key may be 64 times its class.
The overcounting had hidden that. In a model of the rule, with keys of 16 rows and 200 outliers on one join key, coverage fell from 100% to 32%.
Multiplying by the usual number would have given the gain back. So on a shuffle's left side, a key is now classed by its largest row too. The coverage table has the case.
