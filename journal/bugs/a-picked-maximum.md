# A MAX over groups was not widened when it was picked

**How it showed.** In a search for picks that earn no allowance, `SELECT lane, MAX(mean) .. ORDER BY 2 LIMIT 2` covered 56%.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The ends of such a maximum come from its members' intervals, but were treated as certain. They cut the widened
interval back to what it had been.

**Fix.** A quantity says whether its ends are of that kind, and they then grow with its confidence as its slack does.
Nor do they settle the test of a `CASE`.

**Test.** In `tests/defects/test_intervals.py`: `test_the_lowest_of_many_maxima_covers`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried the other quantities whose ends are statistical, and found [a
count of groups](the-fewest-distinct-values.md).
