# A wrong clock made a retention empty a table

**How it showed.** A coordinator's clock was two years ahead for 15 s. A table with one row dated 9999-12-31 lost all its other rows, and `query_history` all its real ones.

**Found by.** A tester of the operator's tools.

**Cause.** Age counted back from the earlier of the clock and the newest row. One row dated ahead left the clock alone in charge, and the wrong clock wrote such rows itself.

**Fix.** Age counts back from the newest row that is not dated after today, which is read if the statistics do not show it. Today is the earliest of three readings: the
coordinator's clock, what that should show by the steady clock, and the median of up to seven hosts' clocks. A jump is believed once it has lasted a day.

**Test.** `test_clocks_that_are_all_ahead_*` and `test_rows_that_a_wrong_clock_has_dated_*` in tests/defects/test_operations.py.

**Cost.** A table with rows dated ahead and none of today keeps more rows, and takes a query when its segments change. A clock that is set right, or a machine that has slept,
holds retention back for a day. Workers answer one more request. If most machines are wrong from before the coordinator starts, and rows are dated by them, that is
just what a long shutdown looks like, and older rows expire.

**A second fix.** That last case was run, and 1 row of 101 stayed. It does look like a long shutdown, but the two need not be told apart: both can wait. Each node
keeps the time that it believes in the file `clock` in its folder, and takes the time for which it was down for a jump. The day that a jump must last is counted
only while the node runs. The coordinator's own file is enough, and so are those of most workers. `test_rows_outlast_*` in tests/defects/test_remnants.py show it.
A tester who did not write it had a shutdown begin the day, and made the clocks wrong for its last ten seconds, and they were believed. So a node now steps only as far as
its clock has been ahead all that day, and the rest is a new jump. `a_jump_lasts_only_*` in `cluster/clock` has that case.

It costs a small file, written every ten minutes. After a shutdown of over an hour, rows expire later by as long as that lasted, until the nodes have run for a
day. A cluster that never runs for ten minutes on end does not get there. The first start on the folders of an earlier release has nothing to go by.

**What no fix can reach.** Take two clusters that are each founded, loaded with the rows of 100 days that end in 2027, given one row dated by their clocks, and then given a
retention of a year. All their clocks say 2029. In one it is 2029, and in the other 2027. Every node sees the same in both, so it does the same. In the first the
retention must delete the old rows, and in the second they are the real ones. The same holds of a jump that has lasted for any time that we choose to wait, against
a shutdown of two years that is followed by that time. Only a longer wait could be had, and it would be paid after every shutdown.
`test_rows_outlast_clocks_that_no_node_*` is the first case, and is expected to fail.

**Who tried to break it.** A tester who did not write it gave a retention to 14 tables of dates and times, with NULLs, rows in 9999, only future rows, and rows
before 1970. Each kept just the rows that it should. No clock was changed.

Another put one of two workers two years ahead or behind, or it and the coordinator two years ahead. No row went that should have stayed.

A tester who did not write it ran the case of the last ten seconds again on real nodes, and once more with a second wrong time after a restart. Both kept 101 rows of 101.

A second engineer, who did not write it, restarted every node two hours ahead, 400 days behind and two years ahead, set the clocks right, and then eight years ahead. All
101 rows stayed. A jump that lasts a day was not tried.

**RF01**, found by a model tester of the core. One machine's wrong clock was believed while the other two were silent, since the median was of those that answered. A silent host now counts as behind.
So no retention runs while half of the hosts are down and not retired. `test_RF01_*` in tests/defects/test_gaps.py shows it.
