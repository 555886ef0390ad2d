# I18: windows on either side of a filter cancelled

**How it showed.** A share was stopped at 1 ± 0 while the group that the filter drops was unseen.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A frame was named by its text alone, so the bounds of different groups cancelled.

**Fix.** Its name includes the step that it belongs to.

**Test.** In `tests/defects/test_intervals.py`: `test_I18_*`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried 12 other ways for two sums over different groups to cancel while a group is unseen: FILTER, CASE, subqueries, joins and UNION ALL. Every interval held.
