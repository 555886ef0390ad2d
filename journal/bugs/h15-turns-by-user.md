# H15: one user's long exact-only queries held up everybody's

**How it showed.** With four long queries of one reader running, nobody's MEDIAN reached exact. With eight recursive ones, not even `SELECT 1` did.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Turns went to whoever came first, each for a query's whole life.

**Fix.** The next turn is that of the user who has the fewest. Turns that have lasted 2 s no longer stand in the way of a user who has under half as
many as another (`exact/node/turns.rs`). Coordinators and workers use the same rule. Setting a query aside would have lost its work.

**Test.** `test_H15`, and the unit test of `Turns`.

**Cost.** Up to four times as many attempts may run on a node, when that many users have long ones. `Host` carries the user and the query's age.

**Who tried to break it.** A second engineer, who did not write it, ran 36 window queries of six users through two coordinators, with a kill, a pause and disconnects, and all that stayed were right. 18 users with a long query each [held up the next](h15-many-users-with-a-long-query-each.md).
