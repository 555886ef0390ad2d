# I07: a quotient by a count of groups fell short

**How it showed.** The mean month of a year that had just reached October covered about 45%.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A slack whose ends are real outcomes was carried along the tangent.

**Fix.** Quotients, powers, logarithms and `EXP` widen the interval by the steepest slope within the slack. A product of two
slacks is added too.

**Test.** In `tests/defects/test_intervals.py`: `test_I07_*`.

**Cost.** Such intervals are up to a third wider.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Means over groups held.
