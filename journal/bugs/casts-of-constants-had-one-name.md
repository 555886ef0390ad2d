# Aggregates that differed in the cast of a constant were refused

**How it showed.** `MAX(NULL::INT)` beside `MAX(NULL::DECIMAL)`, or `SUM(id * 2.5::INT)` beside `SUM(id * 2.5)`, failed with a duplicate name.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** DataFusion leaves casts out of its names. Ours are labelled for that reason, but those of constants were not.

**Fix.** They are too, unless a statement has over 500 of them, as rows and long lists do.

**Test.** `test_aggregates_may_differ_only_in_the_cast_of_a_constant` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, cast the constants of limits, percentiles, windows, patterns and writes. Names and answers
held, but [a cast hid constants that are refused](a-cast-hid-a-constant.md). `date_part` of a cast name is refused.
