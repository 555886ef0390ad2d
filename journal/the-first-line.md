# The first line, in a burst

**The problem.** When 200 heavy queries reached a 2-core coordinator at once, 29 and 56 of them had no first line within 1.5 s
([the third check](third-check.md)). A client then gives up and asks elsewhere, which only adds to the burst.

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
