# The first minute of a slow machine

## The problem

[On 40 machines](where-the-time-goes.md) the p99 was 3.8 s, and all of the slowest 1% were asked in the first 45 s after two machines had turned slow. From 60 s on it was 0.98 s. The workers were a third idle meanwhile. The records showed:

| What | How we knew |
|---|---|
| Tasks of 1 ms waited 2 to 6 s on three healthy workers, which were half idle, and no hedge overtook them. | The slowest task of each query, in `query_history`. It does not say for what they waited. |
| About six healthy workers were shunned at any time, to the end of the run. | A small round had 32 tasks, where 38 workers were well. |
| Some 80 stand-ins and spares were chosen, each a copy of 700 MB. With three copies and two slow machines, one or two are needed. | The coordinators' logs |
| Partitions were read at their other holders, which were cold. | 81 GB were read from the disks in those 45 s, and 36 GB in the next 430. |
| Two workers were busy 2 s after a cancel. | One had just been made a stand-in, and the other was a slow machine. 60 MiB moved in that second. |

## What was done

| Change | Why | What else was weighed |
|---|---|---|
| An urgent job that is found asleep lends its core. | A task that seeks keys waits on its thread. Two such tasks stopped a worker of two threads, and so every round. | To lend at each known wait misses the locks that a background thread holds. To pass any long job would have a slow machine run ten at once. |
| Hedges of tasks under 0.25 s late get half of the budget. | They could use up what a task that is seconds late needs. | |
| A merging node reports its readers that are well, and no slowness of other holders. | Only bad news reached a coordinator, from 15 merging nodes, and each rumour made the next last longer. | An absolute slack in the measure of slowness would hide a slow machine whose tasks are small. |
| Under a merge tree, a reader is sent three tasks for each thread. | With two threads it got three in all, so its fourth partition went to a cold holder in every large round. | |
| A stand-in fetches two files at a time, and only while a round is out. | It took all eight places for fetching, which masks need too, and went on after a cancel. | |
| A worker can log where an urgent task of over a second spent its time. | The first row above had to be guessed from the code. | |

## What it gave on one host

Forty workers of two threads shared ten cores of a busy host, with 20 million events, 100 analysts, two slow workers and the feed. It was one lightly optimised build, with the first four changes switched on and off.

| Run | Changes | p50 and p99 | Tasks of over 1 s that mostly queued | Spares |
|---|---|---|---|---|
| 1 | Off | 0.10, 0.26 s | 52 | 5 |
| 2 | On | 0.36, 1.08 s | 1 | 0 |
| 3 | On | 0.15, 0.76 s | 1 | 3 |
| 4 | Off | 0.15, 0.53 s | 35 | 3 |
| 5 | On | 0.15, 0.47 s | 0 | 3 |

**So one host shows no gain in the waits.** In the second run writes were four times slower too, so we take it for the host. Its segments are too small for a cold holder to matter, and no healthy worker was shunned there.
Only the lending shows: tasks no longer queue behind ones that sleep. Those long tasks are of the first askings, since no analyst waited for long. The changes were not measured apart.

## On 40 machines

The same run was repeated once, with every other change of that day, on machines that were a fifth slower. So nothing here is the gain of these changes alone.

| | Before | After |
|---|---|---|
| The p99 of the first two half-minutes | 7.9 s, 3.6 s | 4.1 s, 2.7 s |
| Read from the disks in the first 45 s | 80 GiB | 40 GiB |
| Tasks of a first round, of 38, most often | 32 | 35 |
| Stand-ins | 38 | 8 |
| **Spares** | 47 | **176** |
| **Workers that were busy 2 s after a cancel** | 2 | **5** |

**The last two got worse.** Spares are made only while at most four workers seem slow, and we infer that this now holds more often. Two of the busy workers had just been made spares, and two were sending to them.
Segments should have stopped coming by then, so it may be the side files that follow them, which no cancel stops. That was not checked.
The slow tasks of the first minute were mostly computing, and no longer queueing.
