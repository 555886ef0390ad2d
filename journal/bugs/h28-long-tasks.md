# H28: one user's joins on no key kept everybody from an estimate

**How it showed.** While one reader ran four cross joins, another's plain SUM had no row for 30 s.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Such a task runs for minutes, and kept its thread. Sixteen such queries likewise kept all of a coordinator's places for stages.

**Fix.** A job that has run for a second no longer stands in the way of users who have no such job: they get threads beside it, in both lanes.
While one user's long stages have half of a coordinator's places, other users may have one stage each beyond them.

**Test.** `test_H28`, and twenty such queries in `tests/defects/test_runaways.py`.

**Cost.** Up to five threads may compute for each core, when several users have long tasks. A stage carries its user.

**Who tried to break it.** A second engineer, who did not write it, had 20 users run two joins on no key each. Another's SUM, MEDIAN and INSERT ended within 7 s, and the nodes were idle 2 s after those users left.
