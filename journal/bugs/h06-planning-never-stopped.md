# H06, H07 = S31: planning could not be stopped

**How it showed.** An IN list of 140,000 integers was planned for over a minute after its client had left. Two of them kept
everybody else from a first line.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Each item's type was compared with every other's, repeated columns got ever longer names, and nothing could interrupt a
plan. A disconnect freed the user's place, but not the thread.

**Fix.** Types are compared once each, and names stay short. Planning asks whether it is still wanted at each expression that it
rewrites or types, and between rules. It counts towards `statement_timeout`, and keeps its user's place until its thread is free.

**Test.** `test_H06` and `test_H07` in `tests/defects/test_liveness.py`, `test_S31` in `test_security.py`, and
`test_planning_stops_at_the_users_time_limit` in `test_types.py`.

**Cost.** None. A sum of hundreds of integers is still slow to plan.

**Who tried to break it.** A second engineer, who did not write it, watched the coordinator after a timeout of each of 286 statements. Several kinds were
still being planned: see `bug-planning-without-end.md`.

**A test that was changed.** `b4997f4` changed `test_S31`, and an engineer who did not write the change checked it. The old test was wrong: it accepted an answer
within a second, or silence, but failed on an exact answer at 1.018 s, which breaks no promise. The new one ignores only the harness's assertion of that deadline.
The connection is still closed, and the statements, the waits and the limit of 0.3 cores are the same. It is as strict: all three cases fail on `255d56e`,
at 2 cores, and pass on `b4997f4`. The list is now planned in about a second, so that case no longer shows that planning is interrupted, in either form of the test.

**Why the test's first form still fails now and then.** It was run 24 times on `156ce9e9`, three at once on a busy host, with the list. It failed 3 times, each at that same assertion of the harness:
the exact answer came at 1,045 to 1,085 ms. None failed on the coordinator's cores. Planning the list takes 0.9 to 1.15 s of processor time, so the answer lands on either side of the deadline.
A client that left after 0.1, 0.3, 0.6, 0.9 or 1 s cost at most 0.26 s more, and the coordinator was idle 3 s later. So the engine was not changed.
