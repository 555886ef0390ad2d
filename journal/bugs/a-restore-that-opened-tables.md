# A restore opened what was closed

**How it showed.** A view that had stopped lending lent again, if it was granted by name. A reader who had been barred from all tables got a restored one
back. A closed table of the new cluster got the readers of a backed-up view of its name, and restored views that read that name lent it.

**Found by.** A tester of the operator's tools.

**Cause.** Only a grant that named the table counted as something that the cluster had been told, and any such grant was left alone. Nothing looked at what a
view's names meant in the new cluster.

**Fix.** A name that is closed here, by name or by default, gains no reader. Before the views are made, those that the backup has closed to all, and those
that would lend something closed of the cluster's own, are closed whatever the grants say (`PUT /v1/access/views`). The command warns of the latter.

**Test.** `test_a_view_that_had_stopped_lending_*`, `test_a_restore_gives_no_table_back_*` and `test_a_restored_view_opens_no_*` in
tests/defects/test_sharing.py.

**Cost.** In a cluster that was closed by default before the restore, the backup's readers must be granted again.

**Who tried to break it.** A tester who did not write it restored a cluster that was closed by default, with grants on tables, on views of views and on all
tables, whole and table by table. Four readers could read just what they could before. The new cluster had nothing of its own.
