# What a query cost, by step and by node

**The problem.** EXPLAIN ANALYZE told the workers' CPU and the bytes moved, and the history only the bytes. Neither told a busy cluster from a slow machine or from a dear query.

| What | Chosen | Set aside |
|---|---|---|
| Waiting | A task's time on its worker, less its CPU. That is two more readings of the clock. | A timer around each queue, fetch and page fault. |
| Memory | The peak of what the task's thread has allocated and not freed, from two thread-local words in the allocator. | The process's size, which takes a read of `/proc` and is mostly other queries'. |
| The slowest worker | Each merging node passes on the sum, and its branch's slowest. Beyond 32 workers, a worker is thus charged only for the rounds in which it was that. | Every worker's costs in every reply, which would grow with the cluster. |
| The exact-only path | Its threads' time awake and on the CPU, as they park, and the most that its operators have reserved. It is one step, and its bytes are not counted. | DataFusion's metrics for each operator, which are of wall time. |

Only the replies that count are added up, so hedged tasks that lost, and the round under way at a cancel, are missing. So is the CPU that builds a lookup which many queries share: it shows as waiting.

A history table from before these columns is given them by the next coordinator that adds rows to it.
