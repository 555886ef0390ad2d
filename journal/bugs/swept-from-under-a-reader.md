# Files were swept from under a reader that was older than the history

**How it showed.** H30's test failed once in the whole suite: its export broke off, since no worker had a segment.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The sweep spared a file for readers of snapshots before the version at which the file was first seen unlisted. But a
load's files are seen before it commits. If they were replaced before the next inventory, that early version stood, and the
readers of the load's own snapshot were not counted.

**Fix.** The version is the one at which a sweep first finds the file in neither the history nor any load under way.

**Test.** `test_H30_so_does_one_of_files_` in tests/defects/test_liveness.py. It depends on when the disks are listed: without the
fix it failed in 3 runs of 7.

**Cost.** A replaced file also waits for the queries that began while the history still had it.

**Who tried to break it.** A second engineer, at `b4997f4`, held a load up, and exported it through the coordinator that did not lead, with 2 s of history.
All 3 million rows came 15 s after a DROP, after a `--replace`, and after a DROP and a kill of the leader. After the DROP the files went once the export had ended.
**One trial broke it:** with the exporting coordinator paused for 6 s, the files were swept and the export broke off, since `in_use` counts only
coordinators that answer. The client saw a broken stream, and no wrong rows. Each was tried once. That [has been fixed since](a-reader-that-was-forgotten.md).
