# A left join of few groups stops without those that have no partner (open)

**How it showed.** `lanes LEFT JOIN shipments`, with a count for each of 11 lanes, stops with the 8 that have shipments. With under 20
groups, all of them should decide when an answer is usable. The intervals that are shown hold, and the exact answer has all 11.

**Cause.** Such a join is sampled as an inner one. I23 keeps it from stopping only under a `LIMIT`.

**Fix.** None has been tried. It could run on while it shows under 20 groups, and fewer than the small table has values of its keys.
Most such queries with a filter on the small table would then run to their exact answer.

**Test.** In `tests/defects/test_intervals.py`, marked as expected to fail:
`test_a_left_join_of_few_groups_does_not_stop_without_those_that_have_no_partner`.
