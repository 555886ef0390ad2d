# I08: a key that estimates had chosen was sent as certain

**How it showed.** "The dearest lane" was a plain cell of a stopped answer, with no notice, and mostly wrong.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The answer did not tell a provisional column from a certain one. A small table or a constant on the optional side of a
join by estimates was not even provisional.

**Fix.** A provisional column knows the rows in which it is settled. A notice names it, and the answer is not usable until its
largest rows are. It stays a plain cell, since a key may be a text.
Nor is a rank excused any more if it has no interval at all, as over the rows that a `HAVING` has picked.

**Test.** In `tests/defects/test_intervals.py`: `test_I08_*`, two.

**Cost.** A query that shows such a key, or such a rank, runs to the exact answer. An outer join waits until its largest rows have their partners,
or cannot get any.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Every cell that was sent as plain, in a stop or
with no notice, was right.
