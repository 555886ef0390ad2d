# A backup's folder was refused after the catalog had lost its version

**How it showed.** The catalog was lost just after a backup, and caught up from the workers with all that had been acknowledged. Every later backup into that folder was refused as one of another cluster.

**Found by.** A tester of operations.

**Cause.** The backup was of a version that no worker had mirrored yet, such as a compaction's, so the cluster's history came to differ from the folder's.

**Fix.** A backup gives the witnesses a moment to mirror its version, as a query does.

If they are down or slow just then, the version may still be lost. So a backup also records the last version that they had, and only that must be in the next one's past.

**Test.** `test_a_backup_follows_one_whose_version_*` in tests/defects/test_remnants.py.

**Cost.** A backup can wait that moment.

**Who tried to break it.** A tester who did not write it lost the catalog just after a change and a backup, once, and the folder took the next backup. With the workers dead it was still refused, which led to the second part of the fix. A paused worker made a backup's listing take 0.5 s.
