# N10: a stop lost a large group that seemed the 21st

**Found by.** A model tester of the estimates, [once in 42 runs](../checks/trying-the-last-known-faults.md). A later tester's 720 stops did not repeat it.

**How it showed.** Under `ROLLUP` with a `HAVING`, a stop lacked a lane that the exact answer has, and its notice counted 11 undecided groups. With `until` 5% and steps of 5% it does so in 3 runs of 60.

**Cause.** Only the 20 groups that seemed largest could hold up a stop by being undecided. That table has 20 lanes of one size, and `ROLLUP` adds their total. So whichever lane had the
smallest estimated size was not judged, and now and then that was the one at 915 ± 330 under a cut of 1,000. `ROLLUP` is not needed: of 40 equal lanes, a plain `GROUP BY` lost that lane in 70 stops of 320.

**Fix.** The groups that may be as large as the 20th are judged with them (`rivals` in `finalize/undecided.rs`), in plain and in nested queries. A focus still names just the groups that count.

**Cost.** A query with a `HAVING`, a `QUALIFY` or a top N stops later if such a group is undecided and wide. No interval has changed.

**Test.** `N10` in tests/defects/test_undecided.py.
