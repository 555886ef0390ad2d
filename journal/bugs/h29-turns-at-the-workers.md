# H29: a query starved behind another coordinator's

**How it showed.** A look-up through one coordinator waited 25 s while 39 later queries ended through another.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A worker refused a fifth attempt and kept no queue. One coordinator filled each place at once, and the other only polled.

**Fix.** Attempts wait at the worker, by user and then by age. One that waits only for older ones gives up all its places after 2 s and asks again, so
no two can wait for each other.

**Test.** `test_H29`.

**Cost.** An attempt may hold a place on one worker while it waits for another.

**Who tried to break it.** A second engineer, who did not write it, ran 36 window queries of six users through two coordinators, with a kill, a pause and disconnects, and all that stayed were right. 18 users with a long query each still hold up the next, which has a marked test.

**Later.** It failed once more [where many clusters shared two cores](h23-merging-what-was-spilled.md).
