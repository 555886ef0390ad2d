# H33: a join waited while workers could not reach each other

**How it showed.** The coordinator reached every worker, but they did not reach each other. A join with estimates said `waiting` for as long as that lasted.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only workers supply each other with lookups and parcels, and a task is tried for ever.

**Fix.** If tasks still fail after 12 s in which no partition has come in, and every segment has been in the coordinator's reach, the query goes on without
estimates. That path can run on the coordinator alone. This also ends queries whose partitioned lookups keep evicting each other.

**Test.** `test_H33_*` in `tests/defects/test_liveness.py`: a cached lookup, a partitioned one and a shuffle.

**Cost.** Such a query has no more estimates, even if the cut heals soon after.

**Who tried to break it.** A second engineer, who did not write it, cut one worker of three from the other two, with two copies. Two joins, a nested query and a window were right within 7 s.
