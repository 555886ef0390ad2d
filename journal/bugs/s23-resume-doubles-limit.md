# S23: a resume token doubled max_queries

**How it showed.** A user at their limit sent a running query's token, and had twice as many.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Resumed queries had twice the limit, in case they came from another coordinator.

**Fix.** There is one limit. If the user is at it and the query is already running here, the resumed one takes its place.

**Test.** `test_S23_*` in `tests/defects/test_security.py`.

**Cost.** Availability: a query that moves to a coordinator where its user is at their limit is refused as
`too_many_queries`.

**Who tried to break it.** A second engineer, who did not write it, sent 64 resumes of two queries, 16 at a time, at a limit of two. Two ran, and PostgreSQL and Flight were refused a third.
