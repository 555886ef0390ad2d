# A RANGE whose ends cross counted fewer rows than none

**How it showed.** Over dates, `RANGE BETWEEN INTERVAL 30 DAY FOLLOWING AND INTERVAL 1 MONTH FOLLOWING` counted -3 rows in February, and its mirror image panicked. Over timestamps it was refused.

**Found by.** A tester of [the fix of ranges of months](a-range-of-months-at-a-months-end.md), which had brought that refusal.

**Cause.** DataFusion compares the two offsets part by part, and then takes it that no frame starts after it ends.

**Fix.** Such a call is made for each number of days, over dates too, and has an empty frame where its ends cross (`dialect/frames.rs`). If they always did, it was refused.

**Test.** `test_a_range_whose_ends_cross_*` in `tests/defects/test_plans.py`.

**Cost.** Such a call is computed several times, and keeps all the rows of its partition.

**Who tried to break it.** A second engineer, who did not write it, compared 15 frames with DuckDB and the build before, over timestamps, dates and groups. None was wrong. Two that always start after they end, such as 30 hours to 1 day `FOLLOWING`,
had been answered as DuckDB answers them, and are now refused.

After that: such a frame is empty, but for the rows with no key, which have each other. `test_a_range_that_always_starts_after_*` shows it. The last line of the first test had asked for the refusal, and asks
for DuckDB's answer instead.
A tester who did not write it compared 36 such windows with DuckDB. Three of `BOOL_OR` failed as unsupported, and the rest agreed. Ends that cross part by part, such as `5 FOLLOWING AND 2 FOLLOWING`, DataFusion has always refused.
