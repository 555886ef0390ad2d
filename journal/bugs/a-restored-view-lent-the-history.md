# A restored view lent the new cluster's history

**How it showed.** `query_history` stayed closed after a restore, but a view of it, even a loader's, showed everybody's SQL to its readers.

**Found by.** A tester of the operator's tools.

**Cause.** [The rule on views of the cluster's own tables](a-restore-that-opened-tables.md) left that one out.

**Fix.** It counts, even before its first row, since every cluster comes to have one.

**Test.** `test_a_restore_that_is_run_again_*` in tests/defects/test_sharing.py.

**Cost.** Such a view must be granted again, as the table must.

**Who tried to break it.** A tester who did not write it restored six such views, nested, in a subquery, under other spellings and a loader's, into a cluster
that had a history and one that had none. Only the admin could read any.
