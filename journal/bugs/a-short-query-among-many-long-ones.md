# A short exact-only query took 15 s among 18 long ones

**How it showed.** `test_many_users_with_a_long_query_each_keep_nobody_from_exact` failed on a slower machine. Its last query takes 0.25 s alone.
Among 18 long ones on two cores it took 13 to 15 s even on a fast machine, and the limit is 15.

**Found by.** CI.

**Cause.** [An earlier fix](h15-many-users-with-a-long-query-each.md) lets in every user's first query, but then all of them shared the cores equally.
The query waited 5 s for its turn, and needed 8 to 10 s more, as one thread among 72.

**Fix.** When an attempt opens beside more than eight that have been open for a second, their threads go to niceness 19 (`exact/node/priority.rs`).
That also leaves more to queries with estimates. The test is as it was.

**Test.** That test, and `test_a_short_query_is_not_one_among_equals_beside_many_long_ones` in `tests/defects/test_runaways.py`, which
compares processor time, and so does not depend on the machine's speed. The cluster used 52 times the query's own meanwhile, and now uses 10.

**Cost.** An attempt that has once been in such a crowd keeps its lower weight until it ends, since a thread cannot take back its niceness. On cores that something
else fills, it is then up to seven times slower. On a worker of one or two cores the weight falls only by 2.4, since that starts nicer.

**Who tried to break it.** A tester who did not write it ran a short query beside 14 long ones. It took no longer than alone. Only their threads went to 19, they ended at once when cancelled, and no such thread was left.
