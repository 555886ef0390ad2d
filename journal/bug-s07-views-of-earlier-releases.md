# S07: a view from an earlier release counted as an admin's (in part open)

**How it showed.** A view that a loader had planted before the upgrade lent whatever closed table later took the name in it. So did any loader's view after a restore.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A view that was stored with no author was taken for an admin's, and a restore made every view as an admin.

**Fix.** An admin's view is now stored as such. One with no author goes on lending just what it did: before the catalog lets any name have a new meaning, it
pins each such view to the tables and views that its names stand for. A backup lists the admins' views, and the others are restored pinned.

**What is left.** A planted view that was already lending a closed table at the upgrade goes on doing so. Its checkpoint and its backup are just
those of a cluster whose admin shared the table by that view, so any rule treats the two alike: it either leaves the leak or takes every shared
view from its readers. The history of queries cannot tell them apart either, since it has no roles, may have lost rows, and need not be restored.

**Test.** `a_view_with_no_author_lends_what_it_did_and_never_more` in the catalog's tests, on a log of format 13, and `test_S07_a_restored_view_*` in `tests/defects/test_sharing.py`.
`test_a_view_that_a_loader_had_planted_*` there is expected to fail.

**Cost.** Format: an admin's view begins with a comment, and `backup.json` has one more list. Earlier releases read both. The first new table or view after an upgrade
costs one entry for each older view. If what an older view lends is dropped and made again, an admin must replace the view once.

**Who tried to break it.** Nobody yet.
