# Warming the other holders

## The problem

[On 40 machines](where-the-time-goes.md) the p99 was set by episodes. A third of the slowest queries came in the first 40 s after two machines had turned slow, while 82 GB were written and 43 GB read.
In an earlier run, one run to exact held up every query for 40 s. And over 200 spares were copied in eight minutes, where a few were needed.

## What is cold

Under a merge tree, one holder reads a partition for every query. By the code, the others lack these:

| | Made by | Warmed now |
|---|---|---|
| The joined columns' side files | Nobody: the reader sends them | They were already |
| The dealt columns | One thread at the usual priority, with the first task's consent. That task gathers meanwhile. | Yes |
| The rows that join an outlier of the quotes or the tariffs | The first task, by a pass over every key of the partition, however little it samples | Yes |
| The pages of all those | The disk | Until the kernel evicts them |
| Codes by row, and orders by value | The background, after three or four queries | Only by the way |

A hedge is enough to set that off. The cold holder's own tasks are then late, and are hedged to more cold holders. We infer so from the bytes: two slow machines read six partitions, and what was read is about all the other copies of all 128.

## The options

| Option | |
|---|---|
| Send dealt files to the other holders, as the joined ones are | It leaves the search for outliers, which is what an analyst waits for. Not built. |
| Deal only once gathering has cost as much | It spares hedges, but not the holder that takes over. Not built. |
| Let the holders take turns as readers | Analysts would pay for the warming, and each copy would always need its pages in memory. Not built. |
| **Send the smallest round of a query that has ended to every holder, in the background** | Chosen. It warms whatever a task needs, and knows nothing of what that is. |

It is made once in five minutes for each set of columns, one at a time, and only for partitions of over a million rows under a merge tree. Without a tree, tasks go to all holders by their load.
A shuffled join sets off none, since its tasks cannot be repeated alone.

## What it gained

`make bench-warming`: 72 million events, 36 workers and three copies, on ten cores of a saturated host. It was one lightly optimised build, with the warm-up switched off and on in turns. Two workers are killed after four headlines.

| | Off | On |
|---|---|---|
| The first headline after the loss, core-s | 1.44, 1.11, 2.06 | **0.47, 0.45, 0.65** |
| The same, seconds | 0.49, 0.24, 0.69 | 0.33, 0.18, 0.20 |
| The headline before the loss, core-s | 0.50, 0.48, 0.53 | 0.53, 0.48, 0.65 |
| In the background, after the three headlines that followed laying out, core-s | 10.4, 7.1, 14.5 | 12.4, 11.9, 21.7 |

So a loss no longer adds to a query's cost, and the warming takes 2 to 7 core-s beforehand. These partitions have a fifteenth of the rows that those of the 40 machines have, and lie in memory.

## A starved query's turn

The first thought was a time limit. But a task that is withdrawn loses its work, so a long one would be begun again at each turn, or starve for good after the last. Limits that double would end, but bound nothing.

The workers already let others pass a job that has run for a second, unless it is their own user's. All the analysts of a trial share one token, so none could pass the turn. Its tasks are now nobody's.

| A small query beside a turn whose task takes minutes, on one thread | Seconds |
|---|---|
| Before, a release build | Over 15, when we gave up |
| After, a lightly optimised one | 0.83, and then 0.16 and 0.10 |

That is one run of each. The stall on 40 machines was not repeated, so it is inferred to be of this kind. A turn of many tasks under a second still goes first until it ends.

## Spares

| Change | Why |
|---|---|
| Beside two slow holders, a spare is made only once both have been slow for 20 s. | It took 5 s of one and 3 s of the other. So a healthy worker that was late for 3 s had each partition copied that it shared with a slow machine. |
| A stand-in's side files come only under the consent that laying out has. | Its segments stopped at a cancel, and their side files did not. |

Neither could be measured before [the run on 40 machines](#on-40-machines), since on one host no healthy worker is taken for slow. The rule for two copies is as it was. Why healthy workers are shunned at all is not mended.
A spare that is not asked loses its side files after 30 s, as any cached segment does, so it is cold when it is needed.

## On 40 machines

[The trial of 4 billion events](where-the-time-goes.md#the-runs) was repeated with all three changes, and the same seeds and faults. **It is one run of each, and no change was tried alone.**

| | Before, `0e8b08cc` | After, `1d9c1f0f` |
|---|---|---|
| p50 and p99 to usable | 0.38 s, 2.14 s | **0.27 s, 1.56 s** |
| The p99 of the first two half-minutes | 2.9 s, 3.0 s | **1.5 s, 1.8 s** |
| That of the worst half-minute, which was the last in both | 3.4 s | 3.6 s |
| Written and read in the first 45 s, GiB | 82, 43 | 45, 24 |
| Written from 60 s to 442 s, GiB | 109 | 45 |
| Spares, and stand-ins | 216, 9 | **45**, 11 |
| The workers' core-s under the analysts | 16,600 | 14,300 |
| Workers over 0.1 cores, 2 s after a cancel | None | **One, at 0.12** |

The worker that missed the cancel was a slow one that had been started again, so 0.12 was all that it could use. For at least 6 s it went on making codes by row in the background (`ByRow::grant`, `Codes::gather`). No other node used over 0.04.

Not all of the gain need be the changes':

- The machines were others. Loading, which these changes do not touch, took 145 s against 172, and the hosts took 4.8% of the analysts' time against 5.9%.
- Two other machines had the most data, and were slowed. The last cut of power therefore hit a slow machine, and before it had hit a healthy one.
- The analysts came 143 s after the last query of the preparation, and before after 19 s. The workers were idle from 10 s on, and used 167 core-s in that gap against 168.
- The corrector's own first query delayed its corrections by 17 s, and before by 49.

No run to exact stalled in either run, so they say nothing of the turns. The first minute still writes as much as the six after it.

## Exact answers beside corrections

They had [got dearer](a-page-at-a-time.md#on-40-machines-corrections-got-dearer), and the suspect was that `StoredColumn::pages` asks twice which rows have changed. We profiled a release build, with 50 million events on one worker and five quotes that queries read corrected before every fifth asking.
The headline took 0.4 to 0.6 core-s before any correction, and 0.5 to 1.2 with them. `Patches::changed` itself had 2% of the samples, for both of its calls, and no function stood out. So nothing was changed.
