# A GROUP BY spills by hash

**The problem.** DataFusion's aggregate sorts all the groups that it holds before it spills them. That is one call into Arrow, which takes seconds for each gigabyte and looks at nothing meanwhile.
A cancelled `GROUP BY` of 16 million groups kept a worker at 1.2 to 1.8 cores 3 s later (JS05), and the time grows with the node's memory.

| Option | Outcome |
|---|---|
| Stop inside the sort | There is no hook. Its comparators are made from the arrays' types alone. |
| Cap what an aggregate holds | Every aggregate above the cap would spill on a node that has room for it. |
| End the attempt at the first large spill, and cap the next | The work so far is lost, and a group with a large state fails under the cap. |
| Deal each stream among several aggregates | Every large `GROUP BY` pays a further pass, whether or not it spills. |
| **Our own last step, which deals its groups into 16 files by hash** | Taken: `exact/physical/groups.rs`. |

Only the last was built. The others were weighed by reading DataFusion.

It keeps DataFusion's table of keys and its accumulators, so a query that does not spill runs the same loops as before. One that does writes its groups once for each time that they are sixteen times too many,
and needs no memory to merge them. A file that has only one group, for which there is no room, fails as it did. Every write looks whether the query is still wanted.

**What a cancel still waits for.** The growth of one hash table, and one call's results for all its groups.

**Cost.** 260 lines. Its time was not measured against the sort's.
