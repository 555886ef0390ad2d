# A loader widened an admin's view by way of a restore

**How it showed.** An admin's view filtered a closed table by another view or table. In the new cluster a loader had made a view of that name, or added rows to
that table while the restore ran. The restored view then shared all of the closed table.

**Found by.** A tester of the operator's tools.

**Cause.** [Only the view guards what it reads](loader-widens-a-view.md), and views are restored last.

**Fix.** Just before the views are made, and again after, the cluster closes each that reads something closed together with something that is not as the backup has it.
The command warns of them.

A tester who did not write that read the table through the view between the two checks. So each such view has a placeholder from the restore's start, which names the same
and cannot be read. It guards them as the view will. The checks remain, for what the cluster had before.

**Test.** `test_a_loader_does_not_widen_a_view_by_way_of_its_restore` and `test_a_restore_that_is_run_again_*` in tests/defects/test_sharing.py.

**Cost.** Three more requests, and an entry for each placeholder. A restore that is broken off leaves those, and the next replaces them.

**Who tried to break it.** A tester who did not write it restored 26 views, nested, closed, a loader's, and with CTEs named like each other, into open and closed
clusters, also after a restore that had broken off. Each gave every role what it had before. In 20 more restores a loader kept trying to fill and alter the filter's
table, while the command or a node was killed in 16. None of that went in.
