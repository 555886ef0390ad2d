# I09: a test for NULL was taken for settled

**How it showed.** `CASE WHEN slow.mean IS NOT NULL`, after a left join to a HAVING, covered 55% in a column that was said to have
no interval.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Any value passed that test for sure, and the answer did not look at the doubt of a column.

**Fix.** The test goes by presence, as in [I01](i01-a-conditional-count-of-groups.md), and a column with a doubt never has
bounds.

**Test.** In `tests/defects/test_intervals.py`: `test_I09_*`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Tests for NULL of a picked partner held.
