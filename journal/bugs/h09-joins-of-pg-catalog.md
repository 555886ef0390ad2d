# H09, S32: a join of pg_catalog ran on after it was refused

**How it showed.** Two cross joins whose condition rejects every row took both turns for good, and nobody could list tables until a restart.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The time limit could fire only when the join yielded, and the thread held the turn.

**Fix.** These queries run in a sandbox, which closes at the limit or when the client leaves, and their joins can be stopped. Their turns go by user.

**Test.** `test_H09`, `test_S32`.

**Cost.** A sandbox for each query of pg_catalog, about a millisecond.

**Who tried to break it.** A second engineer, who did not write it, left a recursive query, a slow window, a dear function and a sort of a fourfold join of `pg_catalog`, two of each. The nodes were idle 2 s later, and tables could be listed.
