# A loader widened an admin's view by way of a restore

**How it showed.** An admin's view filtered a closed table by another view or table. In the new cluster a loader had made a view of that name, or added rows to
that table while the restore ran. The restored view then shared all of the closed table.

**Found by.** A tester of the operator's tools.

**Cause.** [Only the view guards what it reads](bug-loader-widens-a-view.md), and views are restored last.

**Fix.** Just before the views are made, and again after, the cluster closes each that reads something closed together with something that is not as the backup has it.
The command warns of them. A change that lands between the first check and the making of its view is found by the second, a moment later.

**Test.** `test_a_loader_does_not_widen_a_view_by_way_of_its_restore` in tests/defects/test_sharing.py.

**Cost.** Two more requests. If loads begin before the restore has ended, an admin must grant such views again.

**Who tried to break it.** Nobody yet.
