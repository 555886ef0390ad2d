# I15: a partner's fraction was 1.0 from the first round

**How it showed.** A partner was shown as wholly processed when under a fifth of it could have been read: in an aligned join with long keys, and where a projection held its columns.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Partners that are sought by key were all counted with the first pair. One in a projection has no rows of its own, and none of none counted as all.

**Fix.** Each pair counts for an equal share of the partners that are sought. A partner in a projection is as far as the projection is, unless the query had
read more of it before it turned there.

**Test.** `test_I15_*` in `tests/defects/test_intervals.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, followed the fractions of a left join, an IN, a chain of three
tables and a nested query. Halfway, each partner's was the driver's, and none fell or passed 1.
