# H18: one small worker failed a query that the others could answer

**How it showed.** With one worker of 64 MiB among three, a query failed with `out_of_memory`. It passed when that worker was dead.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The refusal counted as the user's error, so no other copy was tried.

**Fix.** A task that a worker has no memory for goes to another holder, and so does a read of an exact-only scan. An exact-only attempt that runs out
asks its members how much they could have, and does without those that have clearly less than the largest.

**Test.** `test_H18`, and a query with estimates in `tests/defects/test_runaways.py`.

**Cost.** A greedy task is tried on each copy before it fails. The node protocol has a new call, `exact.capacity`.

**Who tried to break it.** A second engineer, who did not write it, gave one worker of three 48 MiB. A join, a shuffled join, a distinct count with a median, a deep OFFSET and a CTE that is used twice were all right.
