# P06: a query was still blamed for memory that others held

**How it showed.** In the check of the promises (`embedded`, seed 2701), one window query in 941 failed with `out_of_memory`. It fits alone. Two workers had damaged copies, so its rows were read on others.

**Found by.** The check of the promises.

**Cause.** A read for another node runs on the worker's pool, in no sandbox. When a crowded worker refused it, that counted as the query's own doing, and the second time was final.
The log's two last errors are those of such a read, and the test gives the same two. There were other ways to be blamed. An attempt was judged as it was ended, by who else had lately been at work, and
not by who held the memory: indexes and queries with estimates were not seen. Suspicions added up however seldom they came. A query kept to the few members that it had fallen back on in a fault.

**Fix.** An attempt is judged after it has left, by what the node then holds (`exact/node/crowd.rs`). It is the cause only if nothing else ended meanwhile and the node holds little.
Attempts make way one at a time, and none opens meanwhile, so a greedy one is soon ended by itself. A refused read is judged by the same measure. Suspicion falls again
whenever others held the memory. A worker drops its indexes if they are what is left. Before it fails, a query goes back once to all its members.

**Test.** `test_P06_a_read_for_another_node_*` in `tests/defects/test_runaways.py`, and two unit tests in `exact/src/query.rs`. Dropping the indexes has no test of its own.

**Cost.** An attempt that is ended by itself waits 0.1 s or more for its verdict, and new ones wait while a node makes room. Dropped indexes are built again. A report can say `no_verdict_yet`, so the node protocol is 11.
Two bounds remain, so that every query ends. Under an eighth of a node counts as little, so a query that needs nearly all of one can fail beside small ones. And one that finds a node
full of queries with estimates at every attempt for ten minutes fails.

**Who tried to break it.** A second engineer, who did not write it, had ten users ask eight queries that each fit alone on workers of 512 MiB. All 42 were right, though 168 attempts made way. With workers killed and paused on three busy cores none failed either, but 6 of 21 were still waiting after 130 s. A greedy query was refused in 4 s beside small ones, in 15 s beside two like it, and in 61 s beside queries with estimates.

Another twice began 20 queries of four shapes on three such workers, and killed or paused those for 30 s. All had ended within 50 s of the last fault, so no hang was seen.
39 were exact. One, a self-join on a text that takes from 1 s to 14 s alone, ended with `out_of_memory` in a sort. [A cause of that is mended](p06-a-sort-charged-many-times.md).

A third began 20 such queries twice more, on three cores, with 30 s of kills and pauses. All 40 were exact, and the last ended 64 s and 59 s after the last fault. One after another, with no fault, they would have taken
some 100 s and 70 s. So they wait for cores, and not because of the faults. There is no test of that, since there is nothing in it to fail.

A model that set out to mend the rest sent 60 queries of nine shapes at once to two workers of 512 MiB and a coordinator of 384, on two cores. All were exact within 48 s. So was one that took over three quarters
of what fits alone, beside three kinds of steady load. The two bounds were left. To lend a query the memory that small neighbours hold would use up the room for a table to double, and so pass the node's limit.
To wait for them would never refuse a greedy query beside a long one. Fewer queries come near either bound, since [windows and percentiles spill](a-total-over-a-window-did-not-spill.md).
