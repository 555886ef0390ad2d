# One user's slow exports stopped everybody's

**How it showed.** While two exports were read slowly from a coordinator with `--memory=512`, an export of `SELECT 1` waited for
good.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The turns of H14 were shared by all, and an export keeps its turn for as long as its reader takes.

**Fix.** One user may hold half of them. An export of an interval, which broke off as if the coordinator were gone, is refused
with the reason.

**Test.** `test_H14_one_users_slow_exports_` in tests/defects/test_liveness.py, and `test_an_export_of_an_interval_` in
tests/defects/test_lake.py.

**Cost.** One user runs from 1 to 8 exports at once on a coordinator.

**Who tried to break it.** A second engineer, who did not write it, left four users' exports unread on a coordinator of 512 MiB. A fifth user's ended in 6 s, and the four were whole when they were read.
