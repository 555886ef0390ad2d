# I23: a left-joined calendar lost its empty days

**How it showed.** The mean day stopped at twice its value, and the count of days at 184 ± 0 of 365. `ORDER BY COUNT(..) LIMIT 3`
stopped with none of the idle lanes.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The join is sampled as an inner one, whose ranges narrowed the calendar. The days that were left were taken for all
that there can be.

**Fix.** The values that a key can have are taken from the join as it was written. Such a plan does not stop on a `LIMIT` unless
an aggregate orders it, descending.

**Test.** In `tests/defects/test_intervals.py`: `test_I23_*`, two.

**Cost.** Those queries run to the exact answer.

**Who tried to break it.** A second engineer, who did not write it, put a range in the ON of a left join and counted and summed its
groups, which ran on to the right answer. With no LIMIT, a stop still lacks the groups that have no partner, as docs/sql.md says.
