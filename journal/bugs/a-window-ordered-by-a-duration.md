# A window could not be ordered by a duration

**How it showed.** `RANK() OVER (ORDER BY delivered - sent)` failed with DataFusion's "Internal error".

**Found by.** A test of [the fix of sums of durations](a-sum-of-durations-carried-its-hours.md).

**Cause.** DataFusion has no `RANGE` over spans, and a window with no frame has one.

**Fix.** Such a window is ordered by the span's microseconds (`plan/dialect/spans.rs`). A `RANGE` with an offset over spans, which failed too, is refused with advice.

**Test.** `test_a_window_may_be_ordered_*` in `tests/defects/test_functions.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared some 15 windows with DuckDB on both paths, with NULLs, partitions, groups, `QUALIFY` and spans of 8,000 years. None was wrong or newly refused.
