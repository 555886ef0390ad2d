# H17, P06: a query that fits alone failed because of others

**How it showed.** A modest query failed with `out_of_memory` beside a greedy one. Of 16 queries that each fit, 14 failed together.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Every sandbox was charged with the growth of the whole process, and the second such refusal was final.

**Fix.** When a node is short, the oldest query's attempt is spared and the others make way, the last to open first, and try again after a pause that grows to about 5 s
(`exact/node/crowd.rs`). A query fails only if the node is short with nothing else at work, or if it has three times been the likely cause:
as the oldest, or beside old queries that hold little. Counting each sandbox's allocations would tax them all, and miss what the network's threads free.

**Test.** `test_H17`, `test_P06`, and greedy queries in other company in `tests/defects/test_runaways.py`.

**Cost.** An attempt that makes way repeats its work since its last checkpoint. A greedy query is refused later in company, and waits for as long as an older one holds much memory.

**Who tried to break it.** A second engineer, who did not write it, ran 18 window queries at a time on small workers, with a kill and a pause, and none failed. The check of the promises found [a sort that could not begin](a-sort-that-could-not-begin.md).
