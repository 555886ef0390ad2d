# Sizing the first round by the question

**The problem.** A first round was one pair of slices from every partition, and a partition had at least 32 slices of up to 128,000 rows.
So every question read a sixteenth of a smallish table, or 8 million rows of a large one. One mean of 200 million events read 6.3 million
and came out at ±0.24%.

Small slices are no cure, since each pair must be found in every segment and tallied for every group. At 8,000 rows a run to exact costs
[three times as much](rounds-on-a-thousand-workers.md#a-model-an-eighth-of-the-size). A query could already begin again with larger
slices once it was usable, so that became the general rule: after each estimate, it takes the slices that get it where it wants to be for least.

## What was tried

Core-seconds to ±1% on 200 million events and 10 workers, as medians of 9 to 18 askings on a busy host. Compare only within a row.

| Option | | Before | After |
|---|---|---|---|
| Always begin with 8,000-row slices, and let no value of a focus grow more than 32 times | The headline | 0.65 | 0.93 |
| The same, but a value whose estimate may be far out goes as far as any | The headline | 0.57 | 0.60 |
| The same, staying with smaller slices afterwards | The headline | 0.57 | 0.73 |
| **Begin with what the plan expects the question to need** | The headline | 0.50 | 0.49 |
| | `one_carriers_market` | 0.37 | 0.29 |
| | One mean | 0.056 | 0.041 |
| | One mean, to ±3% | 0.055 | 0.017 |
| | Five counts and means, to ±3% | 0.080 | 0.020 |
| | The headline, to ±3% | 0.40 | 0.46 |
| | `revenue_by_month`, to ±3% | 0.11 | 0.15 |

The first lost because a focused pair costs its search, however few values it is for, and the vague values had to be come back for. The second
shows what a small round costs a question that cannot use it: 30 ms, much of it for its 20,000 groups. The last two rows are the price of
a guess that is too low. The rest of the mix did not move, since it needs far more than any first round.

Two more were dropped on paper.

- **A pilot on a few partitions**, never published. Its largest groups are the wrong ones whenever groups follow the shard key.
- **Remembering what the last such query needed.** A seed would no longer fix a query's updates.

The three *paced* cases of [the coverage table](checks/coverage-at-437cddb.md) leave the rounds to the engine. In 400 runs each they covered 95.5% to 98.4%, with a slack of 1.0 to 1.2.

## What is left

A shuffled join cannot begin again, since its owners keep what they were sent. Its first round is as it was.
