# A hopeless spill was tried twice, at a tenth of a core

**How it showed.** In `greedy::no_query_takes_a_node_down`, a self-join with 32 billion groups had no end within 60 s, in two whole runs of two. Alone, the test passed.

**Cause.** No hang. On a quiet machine the query took 37 s and 57 core-s to be refused: 2 s online, 1 s until it ran out of memory, 22 s until a worker had spilled
its 512 MiB, and 11 s in which the coordinator did the same by itself, with no more disk. All of that ran at a niceness of 10, which is meant for the node's online
queries, but yields as much to any other program: here, the other tests' clusters.

**Wrong guess.** The two changes to memory just before it were taken for a slowdown or a deadlock. Whether the query failed sooner before them, for want of memory, was not measured.

**Fix.** The coordinator repeats a query that outgrew a disk only if it has a quarter more room than some member. An attempt keeps its node's niceness until the node
begins any other job or attempt, which it notices within 10 ms. On a crowded machine the refusal then took 11 s, against 28. The test is unchanged.
