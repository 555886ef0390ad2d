# One judge of peers

## The problem

Healthy workers were taken for down and for slow. On 1,000 workers [a third seemed down](checks/a-thousand-workers-with-writes.md#what-failed), and on 40 machines [hundreds of spares were copied](where-the-time-goes.md#what-the-tail-was-made-of) where a few were needed.
A review by reading proposed one table on each node: down means missed pulses, and slow means little processor while runnable.

Both faults show on one host. `tests/bench_peers.py` puts the analysts on 48 or 128 workers that share four cores, and counts what the logs say. In runs of 40 s, the build before found 24 to 112 nodes silent with none down.
A worker whose rows are merely dear got a stand-in within 7 s.

**All figures here are single runs, on lightly optimised builds unless one is called optimised, on a host whose load average was 50 to 160.** They show counts, and say little of speed.

## Slow

| Option | |
|---|---|
| Wall time against the round's median, as before | It has the queue, the caches and the rows in it. A branch's time was also held against the worker that merged it. |
| Processor time for each second runnable, from the tasks | A stopped thread is not runnable, so the kernel's times do not show the usual kind of slow machine. And a worker that is left alone has no tasks to report. |
| A timer's lateness | It is cheap, but sees no quota on an idle worker and no greedy neighbour. |
| Time a disk and a link too | A disk is slow under its own worker's writes, which would again take busy for slow. |
| **Lateness makes a suspect, which is examined** | Chosen. A thread spins for 20 ms, and sorts its time into running, queued and neither. Disks and links are judged by their outcome: most tasks are overtaken for 2 s. |

Only the first option and the last were built. The merge tree, stand-ins, spares and seeks now read the judge. A coordinator still uses lateness to choose among up to 32 workers, which are all warm.

**Wrong guesses.**

- A thread that has just begun shows no running time in `schedstat`. That was read as a kernel with no such times, so slow workers were found crowded and not stalling.
- Lateness at first kept its long memory. In `cancels_auto` on four cores, that left a healthy worker idle for 13 s, with no verdict against it. It now halves every second. That scenario was not run again on four cores.
- Among 34 workers on two cores, one that runs a tenth of the time is hardly slower than the rest, and took from 50 s to over 120 s to be found. The test stops it for longer.

## Down

Pulses shared their threads with handshakes and rows. They now have one thread in each process, which keeps its priority when a small worker lowers its own.
A connection for each link's pulses would double all connections, so a link opens one only when a pulse has waited 0.1 s, and closes it when it has been unused for 10 s to 40 s.

**The first version made starvation worse.** Six first askings of a join, on 40 workers and two cores, for 30 s:

| | Nodes found silent | Core-s: pulses, other network threads, computing | Answered |
|---|---|---|---|
| Before | 850 | Among the 27; 25 | 0 |
| Pulses apart, by gRPC | Under 40 | 29, 11, 12 | 1 |
| As bare frames, halved in an overload | Under 40 | 20, 15, 17 | 2 |

Prompt pulses also hid the overload that late ones had shown, so an answer now says whether its node's network threads are behind. **Pulses still take a third of such a host.** Fewer would need longer leases, and so later cancels.

`status` gave each node 1 s. It now waits 3 s for one that answers pulses, and counts it as up even then.

## What each step gave

48 workers, two of them ten times slower, and 60 analysts:

| | Silent | Spares | p50, p99 | Connections | Lines of Rust, tests included |
|---|---|---|---|---|---|
| Before | 52 | 0 | 0.87, 12.6 s | 1,953 | |
| The judge, `3368156b` | 36 | 0 | 0.64, 9.1 s | 1,892 | +591, -127 |
| Pulses apart, `0dee70ff` | 3 | 0 | 0.51, 11.1 s | 2,169 | +459, -120, with admission and a node's last line |
| Bare frames, `e1128249` | 1 | 1 | 0.60, 10.4 s | 2,037 | +228, -94 |

So the silences went, and **the waits show no clear gain**. Whether the one spare was for a partition of the two slow workers was not checked.
On 128 workers with none slow, an optimised build from before found 112 nodes silent, and one reading of `status` in ten had three down. `e1128249` found 29, and no reading had any, with 4,219 connections for 4,284.
Its p99 was 20 s for 14, which a lighter optimisation may explain. An idle node sends no pulse and examines nobody, and has one more thread. Nothing was run on over 128 workers.

## Spares stay

Four workers with two copies, of which one is slow, and then another is killed. Three runs of each, in turns:

| The kill came | Spares | An exact answer before | In the 12 s after |
|---|---|---|---|
| 20 s after the slowing | 8 | 0.5 to 0.6 s | 0.5 to 1.0 s |
| 2 s after it | 0 | 0.6 s | 1.4 to 3.1 s; once back to 0.6 after 6 s |

They are made only for a worker whose processor is found wanting.

## On 40 machines

One run of the whole round's build, with no slow machine. Up to its overload it made **no spare and no stand-in**, and in the calm minute no node fell silent.
But workers found a sound peer slow 4 times in that minute, and up to 49 times in others, since its tasks had been overtaken. In the calm minute each verdict lasted 2 to 5 s, and moved that worker's partitions meanwhile.
The logs do not say whose tasks those were. One suspect is that a merging node reported holders that it had sent only hedges, which find them cold. It now reports only its readers, and [such verdicts go on](checks/forty-machines-under-faults.md). Another is that three or four lost tasks are enough.

After every node had lost power, the cluster took 50 s to recover, where the release before took 28. The judge was suspected. That build also planned the headline's join at three times its cost, but with that mended it still took 41 s, and [the judge is suspected again](bugs/half-the-answers-on-forty-machines.md).

## What is left

- Where many workers share each core, all are found crowded, and one that is late for 2 s is then taken for slow. That befell two of the 128, and one of the 46. Others were avoided for 2 s on a merging node's word.
- **There is no single detector yet.** Seeks' list and the rumours in the rosters went. Writes keep their list of laggards, and the catalog its own, since those judge a disk's writes, which say nothing of reads. The timers of upkeep and of the catalog's lapse are as they were.
- The code grew: more came than went.
