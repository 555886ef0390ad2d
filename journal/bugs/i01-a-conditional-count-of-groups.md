# I01: a conditional count of groups was taken for certain

**How it showed.** "Lanes with no claim" stopped at 8 ± 0 where it is 4. So did `COUNT(CASE ..)`, `COUNT(NULLIF ..)` and the same
over a window.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The outer query counted every member that was not NULL so far as sure to stay so.

**Fix.** Every estimated cell has a *presence*: sure to have a value, sure to be NULL, or unsure, which is the default. It is
worked out through formulas (`finish/delta`), joins, unions, frames and windows. A count runs from the sure members up to all that
may count.

**Test.** In `tests/defects/test_intervals.py`: `test_I01_*`, two.

**Cost.** A conditional count is usable only once its groups are clear of the threshold.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Their conditional counts held. The upper end of
a count did not when it was picked: [the fewest distinct values](the-fewest-distinct-values.md).
