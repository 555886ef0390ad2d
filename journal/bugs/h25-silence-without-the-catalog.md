# H25 and P07: without its catalog, a coordinator said nothing for 5 s

**How it showed.** With the members paused, a query got neither a line nor a refusal.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A first line names a snapshot, and the read of it waited out its 5 s.

**Fix.** A query over HTTP is refused with `catalog_unavailable` after 1.2 s if most members show no sign of life, or if the log
has not answered for 3 s. While they do answer and are only electing a leader, it waits as before, so that losing one member
refuses nothing. PostgreSQL and Flight clients cannot move to another coordinator, and still wait.

**Test.** `test_H25_*` and `test_P07_*` in tests/defects.

**Cost.** A loss of quorum for between 1.2 s and 5 s now refuses queries that used to wait it out.

**Who tried to break it.** A second engineer, who did not write it, paused and killed each member in turn under queries and DDL, and none was
refused. The wait of a PostgreSQL client [has been fixed since](h25-other-clients-and-no-leader.md).
