# The estimates of a nested query had two zeros

**How it showed.** In `SELECT g, SUM(v), COUNT(DISTINCT d) .. GROUP BY g`, where `g` is a rounded float, the estimates had a group for 0.0 and one for -0.0, each with a tight interval
around a part of the total. The exact answer had one.

**Found by.** A tester who compared the intervals of nested queries with their exact answers.

**Cause.** A block gives each group's key with the sign that it has met. The outer query's estimates grouped, joined, sorted and partitioned those rows by their bits.

**Fix.** They take one zero and one NaN there, as the exact path does (`as_keys` in `plan/dialect/floats.rs`).

**Test.** `test_the_estimates_of_a_nested_query_*` in `tests/defects/test_functions.py`.

**Cost.** The outer query copies its keys of floats in each round.

**Who tried to break it.** A second engineer, who did not write it, ran eight nested queries over doubles, floats and NaNs of both signs, with rollups, ranks, ranges and filters. Six had estimates, and the last of those was within 15% of
DuckDB's answer. All eight ended exactly right.
