# I21: a pick by way of a key earned no allowance

**How it showed.** `WHERE lane = (SELECT lane .. ORDER BY mean LIMIT 1)` covered about 30%. So did `FIRST_VALUE`, a flag, and `IS
NULL` after a left join.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only comparisons of estimated numbers were seen as picks, and an aggregate dropped those of its rows.

**Fix.** Any test, join key, anti join or sort key that is not certain is a pick. If it cannot be traced to a number, each row
that is not sure of its fate is taken to have beaten all the others with no lead. A group keeps the picks of its first row.
The same holds for the `HAVING` of a plain query.

**Test.** In `tests/defects/test_intervals.py`: `test_I21_*`, three.

**Cost.** Such rows have intervals about twice as wide, even if they won clearly.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Picks by way of IN, NOT EXISTS, a join to a
minimum and a left join held.
