# The first line, in a burst

**The problem.** When 200 heavy queries reached a 2-core coordinator at once, 29 and 56 of them had no first line within 1.5 s
([the third check](checks/third-check.md)). A client then gives up and asks elsewhere, which only adds to the burst.

I had put it down to planning, at 4 to 5 ms a query. That was wrong: on two quiet cores all 200 are planned in a quarter of a second.
Plans shared a queue with merges, oldest query first, so the last of a burst waited for every merge of the first. And those first
queries' rounds had the coordinator's other threads, and the worker beside it, competing for the same cores.

| Option | |
|---|---|
| Send a line before the plan | Not built. It could name no columns, and bad SQL would no longer get its 4xx. |
| Remember plans by their text | Not built. It would help only a burst of the same text, which is what the test sends and analysts do not. |
| **Plan on threads of their own, and start reading once the burst is planned** | `0fd766b`. It costs nothing unless plans are queueing. |

Seconds to the last of 400 first lines, with the coordinator and a worker on two cores of a busy host, in eight bursts each:

| | Least | Median | Most |
|---|---|---|---|
| Before | 1.13 | 2.01 | 3.42 |
| After | 0.97 | 1.26 | 1.74 |

On separate machines, `afar.py cancel --queries 200` then had its last first line after 0.15, 0.29 and 0.16 s. Those were not the
machines on which it had failed, and the old build was not tried on them.

## It was the catalog

First lines were [late again](checks/fifth-check.md#first-lines-were-late-again), by up to 2.8 s in one burst of four, and again planning was suspected. It is not that.
A coordinator spends about 1 ms on such a query up to its first line, three quarters of it on the plan, and the profile is flat. With a coordinator, a worker and a catalog member on two quiet cores, the last
of 200 first lines came after 0.12 to 0.30 s. With four spinning processes on those cores too, it failed as in the check, and the steps could be timed.

Each query read the catalog by itself. A read goes through Raft's log, and one that takes 40 ms is sent to the next member as well, so a slow catalog got more than 200.
In six bursts the median query waited 0.4 to 0.8 s for its snapshot, and 0.1 to 0.4 s for its plan. And queries that wait for the catalog are not in the planner's queue,
so the first to get through gave way to nobody, and filled the workers beside the members.

| Option | |
|---|---|
| Cheaper plans | Nothing is built for each query that could be built once. |
| Workers' threads give way to all others | Not built. With the whole worker at nice 5, the last of two waves of 200 came after 0.24 to 0.57 s, against 0.30 to 1.34 (five runs each). It would also yield to loads and to strangers, which was not measured, and it does nothing between containers. |
| **Queries share reads, and give way to all that have no first line yet** | `c82810d`. A query shares only a read that began after it came, so it may wait for two. |

Seconds to the last of 200 first lines, with the spinning processes, and the two builds in turn. The host had 32 cores and a load of 18 to 160, so the runs differ widely.

| | Bursts | Median | Most | Bursts over 1.5 s | Silences |
|---|---|---|---|---|---|
| Before | 20 | 0.79 | 2.54 | 4 | 203 |
| After | 20 | 0.58 | 2.10 | 1 | 38 |
| Before, in earlier runs, 8 of them with eight spinning | 26 | 1.80 | 5.87 | 14 | 1,151 |
| A first try in those, which gave way for 1 s and not 1.5 | 26 | 1.06 | 2.98 | 8 | 294 |

**So it is better, and not proof against a starved machine.** In ten timed bursts of the first try with the members' logs in memory, no read took over 0.3 s and no first line over 0.56.
With the logs on a disk that compilers were also using, one burst of ten waited 1.5 s for the catalog. These runs were all on one host.

## The idle worker

[One worker of seven was nearly idle](checks/fifth-check.md#two-bursts-of-four) in such a burst, and the cause is still not known. It was not a census, which those tables do not need.
No worker fell idle in ten bursts that were watched for 11 to 14 s: not one that had half the others' speed or less, nor one that had just been paused for 0.6 or 1.3 s.
