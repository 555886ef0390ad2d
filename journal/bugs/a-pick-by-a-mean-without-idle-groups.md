# A query stopped on rows that a mean without the idle groups had picked

**How it showed.** `HAVING COUNT(*) < 1.1 * (SELECT AVG(n) ..)`, where `n` counts the shipments of each depot by a left join and ten depots are idle, stopped with 30 rows. The exact answer has none.
So did such a filter after `ORDER BY n DESC LIMIT 5`. With one more `LIMIT` after that, [the last fix](idle-groups-that-decide.md) had made it stop.

**Found by.** A tester who was trying to break that fix.

**Cause.** An answer was excused if it had met all its own keys, or had once filled a `LIMIT`, whatever picked among its rows afterwards.

**Fix.** Neither excuses rows that estimates have picked since. Having met all its keys excuses an order only by keys and totals.

**Test.** In `tests/defects/test_intervals.py`: `test_a_query_does_not_stop_on_rows_that_were_picked_by_a_mean_without_the_idle_groups`.

**Cost.** While such a join may have an idle group, more of the nested queries that filter or cut by an estimate run to their exact answer.

**Who tried to break it.** The tester who found it ran its five queries and some 40 other shapes again. None that picks by the idle groups stops now, and the five still do where no group is idle. No new shapes were tried.
Another tester tried ten more picks by a mean, a least value or a count of such groups, some in joins and a CASE, with two seeds each. All ran to the exact answer.
