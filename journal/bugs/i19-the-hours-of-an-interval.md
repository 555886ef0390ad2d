# I19: the hours of any interval were bounded by 60

**How it showed.** `SUM(EXTRACT(hour FROM delay * INTERVAL 1 minute))` covered about half of the time.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only a difference of timestamps has its hours carried into days.

**Fix.** Any other interval is bounded by its length where that is known, and otherwise not at all.

**Test.** In `tests/defects/test_intervals.py`: `test_I19_*`.

**Cost.** That sum has no interval. `delay // 60` has.

**Who tried to break it.** A second engineer, who did not write it, summed the days, hours, minutes, seconds and years of differences, of computed intervals and of mixtures, with rare huge delays. Each covered, or had no interval.
