# Laying out by one shuffle

## The problem

A worker without [side files](side-files.md) sought its keys at every other worker: for each round of each query, and again for each segment that it laid out.
On one host, the first three headlines and their laying out took 9.6 core-seconds on 16 workers and 279 on 128, for the same 20 million events. After a restart
without side files, 2 of 723 queries were answered. On separate machines, 400 workers laid out 20 million rows a second, where 40 had done 27 million.

A profile of 128 workers had 91% of their time on the network's threads and 5% on those that compute. So the cost was calls, pulses and handshakes, and not keys.

## What was done

| | Choice | What else was weighed |
|---|---|---|
| Calls | **Two hops, through a grid of relays** that merge their askers' keys. A relay has one batch out at a time, so the later the holders are, the fewer calls they get. | One stream from each worker to each holder is still n² connections, and does nothing for queries. Relays that do not merge save connections, and no call. Neither was built. |
| A pass | **Up to 2 million rows in one exchange**, for all columns, in a thirty-second of the memory. With 100 million rows to do and 8 GiB, that is 50 passes of 32 calls, each of 64,000 keys. | All of a worker's keys at once would need 10 GB, or spilling, and a cancel would lose it all. |
| The CPU | **Threads of its own at the usual priority**, for the asker, the relay and the holder. | A share that is counted needs a scheduler that can interrupt a job. |
| Once for each segment | **Holders tell each other** before a pass, and fetch what another has made. | A fixed maker for each segment may never be sent a task, and so never learn what is wanted. |
| Queries | **Two seeking stages for each coordinator.** It learns from the replies which columns are laid out, and for how many rows. | If workers refused a task that lacks files, no guess would be needed. But one wiped worker would then make every query take turns. |
| A cancel | Laying out goes on **while a task runs**, and not only for 700 ms from its start. A pass that is broken off is followed by one of half the rows. | A leased task from the coordinator to each worker. It is n more calls and their pulses for each query. |
| Keeping the result | **A worker that is sent a segment fetches its side files**, and the log of changes if it has none. The copy does not wait for that. | Sending them before the copy counts would make durability wait for a cache. |
| A table that comes to be dealt | **Its files are put in the new order.** On 40 machines the whole join had been sought a second time, for 230 s. | |

## What it measured

Twenty million events, three copies, a partition for each worker, on ten cores of a host whose other cores were saturated. The figure is all that the nodes spend from
the first of three headlines until they are quiet. These builds optimise the network's code less than a release does, which costs 128 workers far more than 32.
Each row is one run, and adds to the one above.

| | Core-s, 32 workers | 128 workers | Power | Connections at 128 | MiB at 128 | First headline at 128 |
|---|---|---|---|---|---|---|
| Before | 17.3 | 879 | 2.83 | 26,623 | 4,207 | 43 s |
| Relayed seeks, passes and turns | 12.9 | 300 | 2.27 | 19,858 | 4,040 | 19 s |
| Small partners fetched through relays too, and no hedge while most calls are late | 14.9 | 84 | 1.24 | 8,366 | 1,774 | 6.9 s |
| The same again, with a profiler attached | | 95 | | 8,559 | 1,923 | 7.0 s |
| [One budget for lateness](one-budget-for-lateness.md) | 12.8 | 70 | 1.22 | 7,704 | 1,646 | 5.1 s |

With 32 workers the headline's filter leaves two thirds of the rows to lay out, and with 128 all of them. That alone is 0.29 of each power.
Relays, passes and turns were not measured apart.

### A restart without side files

All 128 workers and three coordinators start with no side files, on those ten cores, and queries arrive for 40 s however long the queue. A tenth run to exact. One run each.

| Build | Queries a second | Outcome |
|---|---|---|
| Without the budget for lateness, on a host with a load of 400 | 6.6 | Laid out in 15 s, but never calm: waits of 20 to 54 s. |
| With it | 3 | Every query answered. Laid out in 15 s, the longest wait 15 s, and 0.1 s for those asked from 25 s on. |
| With it | 6.6 | **Not calm in 30 s.** Laid out in 10 s. The table was dealt at 20 s, and waits were still 4 to 6 s at the end, and falling. Streams were silent for up to 4.3 s, and five connections were reset, for no known cause. The client shared the cores. |

The fault scenario `many_workers_restart` failed too, on such a build and before small loads had a stratum of their own: its p99 was 41 s where it should have been calm.

## Wrong guesses

- **That seeks were the only exchange among all workers.** With relays in place there were still 19,858 connections. Every worker fetched the 128 segments of the tariffs from their 128 holders, at its first
  query. On a host whose workers share a cache that does not show. Those files now come in bundles, through the same grid.
- **That an aligned join had become remote by being dealt.** A dealt segment keeps its partition, so its keys were always sought where it lies. By the code, what had gone to every holder was the keys of small loads,
  which belonged to every partition. Relays could have spoiled that, so a range whose keys are all at hand is not relayed, and such a query takes no turn.

## What stands in the way

[The next step](a-cold-cluster.md) took dealing out of the rounds, and overlapped the passes.

- **The limit.** A key costs a hash, a sort, a search and a gather, which we put at 0.15 µs, or 3 core-seconds for all the rows. Thirty-two workers take four times that, and 128 some twenty times.
- **Pulses.** A link that is waited on gets four a second, and a second connection after 64 KiB. By count of links and seconds they are about half of the packets at 128 workers. They grow with the time that a round takes.
- **Dealing follows.** It is paid inside urgent tasks, and comes as a second wave just as the join has been laid out.
- A pass does not overlap its own waiting, so a worker of many cores lays out with one of them.
- A table that has been dealt keeps its first side files for an hour at least, and they count against the budget.
- Asking a slow worker last, and trying a pass again, answer what 400 machines showed. Neither was measured, and neither has a test of its own. Nothing here has run on separate machines.
