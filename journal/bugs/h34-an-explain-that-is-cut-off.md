# H34: an EXPLAIN was not sent away

**How it showed.** On a coordinator that was cut off from the workers, an EXPLAIN with a pilot said `waiting` for as long as the cut lasted.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Its pilot ran outside the loop that watches a query.

**Fix.** It runs inside. So it is also bound by its user's time limit, and stops while its client is out of reach.

**Test.** `test_H34_*` in `tests/defects/test_liveness.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, sent EXPLAIN ANALYZE, an EXPLAIN of a union, CREATE TABLE AS, DELETE, INSERT, CREATE PROJECTION and CREATE VIEW to a coordinator that was cut off. Each was answered or sent away within 10 s.
