# H16: queries that waited out an outage held up the others

**How it showed.** Eight queries of a table whose only copy was down kept a query of another table from beginning.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** An exact-only query kept its turn while it was held up.

**Fix.** It gives the turn up, and takes another, by its age, when its rows are in reach again.

**Test.** `test_H16`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, paused the only holder of some rows under 14 window queries. Tables that were in reach were answered meanwhile, and all 14 were right afterwards.
