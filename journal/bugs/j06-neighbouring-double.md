# J06: a long decimal did not join the double that it equals

**How it showed.** One DECIMAL(38, 18) in four was unequal to its own DOUBLE in a join.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Arrow's cast may give the neighbouring double. It was replaced only inside a comparison, and a join's keys are bound
apart from theirs.

**Fix.** Every cast of a decimal of over 15 digits gives the nearest double.

**Test.** `test_J06` in `tests/defects/test_joins.py`.

**Cost.** Such a cast goes by way of text where the digits exceed 2^53, which is many times slower.

**Who tried to break it.** A second engineer, who did not write it, matched 600 long decimals of three types with their doubles by USING, UNION,
INTERSECT, EXCEPT, EXISTS, a correlated count and IS NOT DISTINCT FROM. None was lost.
