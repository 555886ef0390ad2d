# One visit to each worker

**The problem.** A round cost about a millisecond for each partition. And 1,000 workers gave 4 to 6 answers a second [with their machines half idle](checks/runs-on-separate-machines.md), for a reason that had not been found.

**The profile.** 20 million events in 1,024 partitions, two copies on 64 workers, on five cores of a busy host. One round of one sum took 0.87 core-s, in about 716 tasks.
Two thirds of that was on the network's threads, and no function had 4%. So a task costs about 0.8 ms, and a partition 0.25 ms with its 1,200 rows.

The tasks were so many because a branch of the merge tree was 32 *neighbouring partitions*, whose holders are all different. Each of 32 merging nodes sent its own task to the same worker, and each task built and shipped its own groups.

| Option | |
|---|---|
| A cheaper call | The profile is flat, over HTTP/2, TLS, the kernel and cold caches. It would not shrink the replies. Not built. |
| Rounds that draw some partitions | [Unsound with outliers](partitions-follow-the-data.md). |
| The fewest workers that hold everything | Some half as many tasks again with three copies. But a fixed choice leaves half of the workers idle, and a changing one has every holder keep each partition's pages, statistics and side files. Not built. |
| **A branch is a set of workers, and each partition has one reader** | Chosen. The reader depends only on who holds what, so it is the same for every round, query and coordinator. |

Processor time to usable, in the order old, old, new, old, new, with three or four queries each. The old build was fully optimised and the new one at `opt-level = 1`, so the gain is understated.
It includes the changes to the schedule, which were not measured apart.

| | Workers, core-s: before | After | Coordinator, ms: before | After | MB moved: before | After |
|---|---|---|---|---|---|---|
| One sum | 0.90, 0.87, 0.81 | 0.35, 0.34 | 28 to 37 | 31 | 1.1 | 0.36 |
| 20,000 lanes | 2.57, 2.46, 2.19 | 0.90, 1.06 | 109 to 162 | 74 to 84 | 57 | 31 |
| The headline | 3.80, 2.92, 3.29 | 1.73, 2.00 | 96 to 133 | 62 to 77 | 10.3 | 5.1 |

Here a worker has 16 partitions. With 1,024 on 400 workers the tasks fall only 2.5 times, and with 512 on 1,000 not at all.

## The schedule

After each reply the schedule asked for the holders of every item that was not yet placed. Items now wait in a list for each worker, and are looked at when that worker ends a task.
The first version then reported an outage up to 50 ms late, which the simulation caught. One waiting item of each worker is now checked after every reply.

## The throttle

A stage held its room until its last partition was in, and the room was 6,144 partitions: twelve rounds at 512. If each round waits a second for one slow machine, three coordinators
then finish 36 rounds a second, or about six answers, however idle the rest is. **That is probably what the 1,000 workers met**, but it is arithmetic, and they have not been run again.

Sixteen urgent stages now fit at any size, and at least four in the background, where there was one at 1,024 partitions. Each gives its room back as its partitions come in, down to a quarter.
The queue of waiting stages was also sorted anew for each grant, and is now kept in order.

## Replies

A query by lane ships 25 bytes for each sampled row even now, since most rows are a new group to their worker. No packing mends that: the rounds that read all groups must be small, and the later ones focused.
Keeping the small groups on the workers until the end would, but then a lost worker would take sums with it. Not built.

## Memory

On 64 workers of 512 MiB and one thread, with 20 million wide events, twelve exploring questions about the events alone took a worker from 8 to 16 MiB. Twelve that join the 1.5 million quotes took it to 78.
So what does not shrink with a worker's share is the replicated partner, and not the state of rounds.

## Cancelling

On 200 workers with 512 partitions and five cores, 200 headlines were cancelled three times. All nodes together had been using 3.7 to 3.8 cores, and used 0.23, 0.38 and 0.37 from 2 s to 3 s later.
Idle, they used 0.16. A thousand workers were not run.
