# A query waited for memory that its own first try had held

`test_the_lookups_of_ended_queries_give_way_in_a_small_worker` failed on a loaded machine in 5 runs of 5. A join that did not fit as a hash lookup
went to the exact-only path, where it was refused three or four times with `node_is_full` on workers that had nothing else to do, and took 7 to 12 s.

## The causes

A trace of the workers' memory, every 50 ms, showed that the first refusal did free the lookups: 188 MiB fell to about 70.

1. A worker of that size "holds little" only under 64 MiB, and an idle one held 58 to 71. Above the line, any large work in the last 10 s was taken
   for a query that still held the memory. That work was the same query's failed lookup, so it was refused until those 10 s had passed.
2. An attempt ends at the first member that runs short, and only that member forgot its indexes. Each of the others could refuse the query once more.

## The options

| | |
|---|---|
| Raise the 64 MiB | Not tried. It moves the line, and what an idle worker holds grows with its threads. |
| **Count only the large work since the node was emptied** | Chosen. A node is emptied when it forgets its indexes and has no task or shuffle left. A query that is still running builds its lookup again, which is new large work, so it is still waited for. |
| **Have every idle member forget when a refused query tries again** | Chosen for the second cause. A member with another attempt, or with large work in the last 200 ms, keeps what it has. |

With both, on four cores shared with four other clusters, no query was refused more than once in nine runs. They were not measured apart.
