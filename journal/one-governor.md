# One governor for a worker's background work

## The problem

Laying out, renewing, dealing, orders by value, codes and holders' seeks each had threads of their own, and six rules said when they stopped.
Copies of side files, adopted fetches, codes and warm-ups [ignored a cancel](bugs/js06-background-work-outlived-its-cancel.md). And a starved cluster
[never answered a join's first asking](bugs/starved-workers-never-finish-laying-out.md). A review proposed one queue and one lease, with work that yields to urgent tasks.

## What was built

| Part | Where | What it replaced |
|---|---|---|
| One rule for stopping: work goes on while anybody asks, for 600 ms more, and to its end after an uncancelled query | `scheduler/interest` | Consent (700 ms), orders (1 s), codes (60 s or 1 s), partners (600 ms), lookups (400 ms). Copies, fetches and warm-ups had none. |
| One lease, one pool and one backlog for all that tasks wish for | `scheduler/governor` | Seven pools, and each kind's own loop |
| New work begins behind the urgent tasks that were under way, or after 10 s | The same | Nothing |
| A task's lease leaves out the time in which its worker was starved or paused | `transport/lease` | Wall time |
| The cluster's own jobs never go twice in a row while a user's wait | `scheduler/fairness` | [A turn that went first until it ended](bugs/n27-a-turn-went-first-until-it-ended.md) |

Each kind still keeps its own wishes, since only it can merge and rank them. So the one queue is that for the threads. Builds of partners and lookups keep theirs, since a query waits for them.

## What it measured

Forty workers of one thread and 400 MiB held 12 million events, whose partner of 4 million rows needs side files. The builds other than the first row's are lightly optimised.
The host's other cores were saturated. **Each figure is one run.**

**Six first askings at once, on one core.**

| Build | Answered | Tasks between workers that lost their lease |
|---|---|---|
| Before, a release | None in 40 s | 434 of 1,582 |
| The new leases and one thread for the governor | None in 50 s | 178 of 1,164 |
| The same, with computing threads 9 steps nicer than the network's | None in 50 s. Nor was a lone one. | 501 of 2,040 |
| The same, with all background work at nice 10 instead | All six, in 22 to 31 s | 53 of about 500 |
| The new leases and three threads | None in 75 s | |
| **That, beginning behind the urgent tasks** | **Two, at 32 and 39 s**, and no more in 75 s | |

A lone asking took 21 s in the second row, and 9 s in the fourth.

**Twelve analysts who keep asking, on two cores.** The cluster is cured once a query takes under a second.

| Build | Answers in the first 20 s | Cured after |
|---|---|---|
| Before, a release | 0 | Not in 48 s |
| The new leases and one thread | 2 | About 46 s |
| The same, with all background work at nice 10 | 10 | **Never**: not one side file in 48 s, and each query took 17 s |
| The new leases and three threads | 2 and 2, in two runs | About 42 and 40 s |
| **That, beginning behind the urgent tasks** | 4 | **About 32 s** |

So work that always yields is best for a burst, and never ends under a lasting load. Yielding only to the tasks that came first gains a part of the one, and keeps the other.

**The scenario `many_workers_starved`** passed at its first run on 128 workers, with seed 1, a release build and 16 cores. The last slow query was asked 1 s after the cores came back, and from 30 s on the p99 was 0.12 s.
Around the minute on one core the median wait was 51 s, 535 requests were refused, some queries never became usable, and the feed waited for up to 58 s. That build also has [one judge of peers](one-judge-of-peers.md), and the earlier one was not run.

## Wrong guesses

- **That laying out starved the threads which renew leases.** Those threads took 40 to 65% of the core, for pulses on some 900 awaited links. That cost does not fall when less gets done, so giving them priority made it worse.
- **That one thread is a small worker's share.** Holders' short seeks then queue behind their own dealing, and every pass waits for them. In 22 s three threads made 475 files, and one made 90 in 50 s.

## What it cost

- A first asking's layout begins up to 10 s later. In the runs above it ended sooner all the same.
- A worker that is both paused and cut off may work for up to 1.2 s after it resumes. One that is starved keeps its tasks for longer than 2 s, while it gets next to none of the processor.
- A cancel leaves new side files unsent and codes unmade until the next query. Orders by value go on after an uncancelled query, where they stopped after a second.
- Each ended join calls the workers that have codes left to make.
- With [the seeks' memory](bugs/memory-that-nothing-counts.md) and [the budget](bugs/side-files-pass-their-budget.md), 671 lines went and 1,357 came, of which some 230 are tests. It did not make the code shorter.

## What is left

- Four of the six askings on one core still wait until the join is laid out. Pulses are the largest cost there.
- **No bucket bounds the bytes that background work sends or writes.** Passes are bounded by memory, and each holder is sent one file at a time. No run here showed a need, and none had a slow link or disk.
- Projections and compaction are the leader's, and outside the governor. A projection is still built again from nothing after each `UPDATE`.
- None of this was run on 400 machines or on 1,000 workers.
