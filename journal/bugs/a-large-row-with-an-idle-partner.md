# A join stopped without its largest row, whose partner was an idle group

**How it showed.** The revenue of each depot, joined to counts from `depots LEFT JOIN shipments`, stopped without the depot that has 42% of the rows. Its partner among the counts has no shipments.

**Found by.** A tester who was trying to break [an earlier fix](idle-groups-that-decide.md).

**Cause.** A row that is missing for want of an idle group was taken to be as small as that group. After a join it is as large as its other half.

**Fix.** While idle groups may be missing, a join of two sampled sides that may lack rows does not stop the query.

**Test.** In `tests/defects/test_intervals.py`: `test_a_join_does_not_stop_without_a_large_row_whose_partner_is_an_idle_group`.

**Cost.** Such a query runs to its exact answer, with intervals on the way.

**Who tried to break it.** The tester who found it asked for the four joins again, with five seeds each. None stops now, and all still do where no group is idle.
Another tester tried seven inner, left, semi and anti joins to such groups, with two seeds each. All ran to the exact answer, as does a harmless join by the groups' own key.
