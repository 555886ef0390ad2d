# A backup passed over a damaged file of an earlier version

**Found by.** A model tester of the operator's tools.

**How it showed.** It exited 0 and said nothing, though a version that it kept could not be restored (KC06).

**Cause.** Only the newest version's files were checked.

**Fix.** Those of every kept version are. A damaged one is copied again if the cluster still gives it, and is otherwise named in a warning.

**Test.** tests/defects/test_pruning.py.

**Cost.** A backup to a folder reads all the versions' files.
