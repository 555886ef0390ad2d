# What picks among floats lost the sign of a zero

**How it showed.** For a negative zero, `1 / GREATEST(x, -5)` was the other infinity than in DuckDB. So it was for LEAST, NULLIF, MIN, MAX, a percentile and a key of a grouping. And among constants,
`GREATEST(0e0 / 0e0, 1)` was 1.

**Found by.** A tester of [a fix to bounds](a-negative-zero-from-an-integer.md), and the author of this one.

**Cause.** Floats are [given one zero and one NaN](q13-two-nans.md) to be compared, and these returned what they had compared. Constants were worked out before that was done to them.

**Fix.** GREATEST, LEAST and NULLIF of floats are our own (`dialect/picks.rs`). Aggregates that pick by order are given one NaN, and both zeros. A group of zeros is negative if all its rows are. Constants are mended first.

**Test.** `test_what_picks_among_floats_keeps_the_sign_of_a_zero` and `test_constant_floats_compare_as_stored_ones_do` in `tests/defects/test_types.py`.

**Cost.** An exact-only grouping keeps one more number for each key that is a float. Where rows have both zeros, DuckDB gives the one that it met first, and either may be given here.

**Who tried to break it.** A tester who did not write it compared some 30 queries with DuckDB: groupings and grouping sets of floats, subqueries, picks, windows and the sign
of their zeros. All that were answered agreed, and none was newly refused.
