# S07: a view from an earlier release counted as an admin's

**How it showed.** A view that a loader had planted before the upgrade lent whatever closed table later took the name in it. So did any loader's view after a restore.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A view that was stored with no author was taken for an admin's, and a restore made every view as an admin.

**Fix.** An admin's view is now stored as such. A backup lists the admins' views, and the others are restored pinned to the tables and views that their names stand for.

A planted view that was already lending a closed table at the upgrade has just the checkpoint and the backup of one by which an admin shared that table. The history of queries cannot tell them
apart either, since it has no roles, may have lost rows, and need not be restored. So neither is trusted. A view with no author lends only what is open to everybody, which any loader could have put in a view:
it is pinned to that before a grant changes or a name gets a new meaning. The same goes for every view of a backup that does not list the admins'.

**Test.** `a_view_with_no_author_*` in the catalog's tests, on a log of format 13. `test_S07_a_restored_view_*` and `test_a_view_that_a_loader_had_planted_*` in `tests/defects/test_sharing.py`.
The first of these used to ask that such a view go on lending a closed table, which was the leak. It now asks that it does not.

**Cost.** Availability: after an upgrade from `255d56e` or `490106c`, or a restore of their backups, the readers of a view that shared a closed table get `forbidden` until an admin runs
`CREATE OR REPLACE VIEW`. The error says so, and a restore names those views. Loaders' views that `490106c` stored go on lending after an upgrade, since it recorded their authors.
Format: an admin's view begins with a comment, and `backup.json` has one more list. Earlier releases read both. The first new table, view or grant after an upgrade costs one entry for each older view.

**Who tried to break it.** A tester who did not write it upgraded clusters of `255d56e` and `490106c`, restored their backups, and opened and closed tables afterwards. No planted view, nor one over it, lent the closed table. Chains of views on open tables went on lending.

A second engineer, who did not write it, checked the catalog's changed test. The old one asked for the leak. The new one asks only that nothing be lent, and
`test_S07_a_restored_view_*` still asks that a view of an open table go on lending it.
