# A whole restore failed half way if the cluster made its own `query_history`

**How it showed.** A cluster does so within ten minutes. The later tables and all views were missing, and the restore could not be run again.

**Found by.** A tester of the operator's tools.

**Cause.** The command looked for that table only at its start.

**Fix.** That table goes first, and is passed over whenever it turns out to exist. Its grants are still not restored, since it is closed in the new cluster.

**Test.** `test_a_whole_restore_goes_on_*` in tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it restored a backup that had that table into a new cluster, and one that lacked it into a cluster whose
admin had asked for its own. Both went through. The race itself was not run.
