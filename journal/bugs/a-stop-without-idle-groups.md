# A left join of few groups stopped without those that have no partner

**How it showed.** `lanes LEFT JOIN shipments`, with a count for each of 11 lanes, stopped with the 8 that have shipments. With under 20
groups, all of them should decide when an answer is usable. So it was with a share or a `ROLLUP` over them, a NULL group of the large table's key,
a `HAVING` that keeps idle lanes, and a `LIMIT` under `COALESCE(SUM(loss), 0) DESC`.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Such a join is sampled as an inner one. I23 kept it from stopping only under a `LIMIT`, and took any descending aggregate to put the idle groups last.
And what a pilot had measured of the inner join, with the filters of its `ON`, narrowed the values that the small table's keys could have.

**Fix.** `plan/finish/unmatched.rs`. It stops only if no empty group can decide: all the values or rows of the small table have been met; or the `HAVING` drops an empty group;
or one would sort after a full `LIMIT`; or there are 20 groups with more rows than the small table. The `HAVING` and the order are worked out on an empty group. The pilot's ranges are left out.

**Test.** In `tests/defects/test_intervals.py`: `test_a_left_join_of_few_groups_does_not_stop_without_those_that_have_no_partner`, and
`test_a_left_join_stops_only_where_no_group_without_a_partner_can_decide`, which has 15 queries that must run on and 10 that must stop.

**Cost.** Some such queries run to their exact answer though no group is idle: under 20 groups by a text that repeats, or under a filter that is no range of the key;
and groups with fewer rows than the small table. They have their intervals on the way.

**Who tried to break it.** A tester who did not write it asked some 60 other such joins. Plain ones held under every `HAVING`, order and key, but large idle groups, a focus, and picks in an outer query [broke it](idle-groups-that-decide.md).
