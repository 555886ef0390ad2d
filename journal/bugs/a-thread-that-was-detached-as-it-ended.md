# A thread that was detached as it ended crashed its node

**How it showed.** A coordinator that had had no fault for 23 s died of a segmentation fault in `pthread_detach`, in `flicker` on seed 17401.

**Found by.** The checker of promises.

**Cause.** glibc reads a thread's descriptor after marking it detached (its bug 19951). If the thread ends in between, it has freed that. Closing an exact attempt's sandbox told all its threads to end and detached them at once. So did every process at its exit.

**Fix.** Those threads wait, before they end, until they have been detached. A reader of Parquet begins only after that, and the parsers of a text that has failed are joined.
Two threads are left as they were, since a moment's delay is not enough to meet them: a sandbox's watcher, which outlives it by 0.1 s, and one that has just retired for being idle.

**Test.** `test_no_thread_of_a_sandbox_ends_while_it_is_being_detached` in `tests/defects/test_runaways.py`, which makes each such detaching slow. The other threads have no test.

**Cost.** A load of text that fails waits for the few batches that are being parsed.

**Who tried to break it.** A tester who did not write it found that the first test, which watched every thread of a client too, failed if one had retired for being idle. It now watches only a sandbox's.
The crash did not come again with a debugger holding each detaching. 480 exact queries, 180 of them abandoned, and 12 failed loads left no growing count of threads, and the nodes stopped in about 2 s with queries running.

An engineer who wrote no fix had a debugger hold each detaching for 30 ms at that very instruction. Before the fix that killed a coordinator within two queries, and a worker too. At `b8e31ed` each outlived 100 queries.
