# A left join still stopped without idle groups that decide its answer

**How it showed.** `depots LEFT JOIN shipments` stopped on the three least busy depots by `ROW_NUMBER`, and none was right, since ten are idle. So it did for those at the `MIN`, after an `OFFSET`, and in the order of another block's total.
It also stopped without the idle depots of a zone that was in focus, and without an idle group that a `CROSS JOIN` with a calendar had made the largest of all.

**Found by.** A tester who was trying to break [an earlier fix](a-stop-without-idle-groups.md).

**Cause.** A full `LIMIT`, or 20 large groups, was taken to leave no room, however the rows had been picked before. A focus was taken to name one group for each value, and an idle group to be no larger than the largest small table.

**Fix.** Rows that were picked in any other way than by a `LIMIT` on the join's own total do not stop it. A focus does so only if it is on the one key. An idle group may be as large as the product of the small tables.

**Test.** In `tests/defects/test_intervals.py`: `test_a_left_join_does_not_stop_where_groups_without_a_partner_are_large_named_or_picked`.

**Cost.** While a key of the small table has not been met, a nested query that filters such groups by an estimate runs to its exact answer, though the filter may be harmless. So does a focus beside a second key.

**Who tried to break it.** A tester who did not write it tried some 45 more shapes. Ranks, offsets and focuses held. It still stopped with the wrong rows where a filter compared with a mean of all the groups, where one came after a full `LIMIT` (in one case only since this fix), and where the groups were joined to larger ones. [The picks](a-pick-by-a-mean-without-idle-groups.md) and [the joins](a-large-row-with-an-idle-partner.md) are mended.
