# Some quotients lost their interval though a filter kept zero out

**How it showed.** After I13's fix, `AVG(revenue / miles)` had no interval under `miles NOT IN (0, ..)`, `miles IS DISTINCT FROM 0`, `miles * 2 > 10`,
`miles > hours` or a test of two tables. Nor had `POWER(margin, 0.5)` under `margin > 0`. All had one before.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only a comparison of the bare divisor with a constant, on its own table, was known to rule zero out.

**Fix.** Lists, `IS DISTINCT FROM`, multiples, the stored ranges of other columns and tests of several tables now count. A test that may
be NULL is not taken to hold.

**Test.** In `tests/defects/test_intervals.py`: `test_I13_other_filters_keep_a_divisor_from_zero`, which also has filters that do let zero in.

**Cost.** None. A guard that is still not understood, as for `ROUND(miles)` under `miles > 0`, leaves no interval, and not a wrong one.

**Who tried to break it.** A second engineer, who did not write it, tried 32 other guards and near misses. A filter on the optional side of a left join, and a negative zero, [broke it](a-guard-on-an-optional-partner.md). Both are fixed.
