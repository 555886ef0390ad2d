# I06: a row that a join had dropped was taken for a total of zero

**How it showed.** `COALESCE(total, 0)` over a left join to a join of two aggregations stated about 0 for 125 million.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A NULL total was given the bound of an unseen group, though the inner join may drop a large group whose partner is
unseen.

**Fix.** It gets that bound only if no join may have dropped it. Otherwise the cell has no interval.

**Test.** In `tests/defects/test_intervals.py`: `test_I06_*`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Totals under `COALESCE` on the optional side of
a join held.
