# A copy of a cluster replaced its original's backup

**How it showed.** `ballpark backup` of a [copied cluster](a-copied-cluster.md) into the original's folder succeeded, and removed its segments. The original's next one was refused.

**Found by.** A tester of the operator's tools.

**Cause.** A copy has its original's id, so the higher snapshot won. So would a cluster that had been put back, once its numbers had passed the backup's.

**Fix.** A backup lists the starts of coordinators that led up to it, as the mirrors do, and may replace only one that is in its past.

**Test.** `test_a_copy_of_a_cluster_does_not_replace_*` in tests/defects/test_operations.py.

**Cost.** `backup.json` has a line for each start. A backup from before the copy is in the past of both, and either may replace it: a copy looks just like a cluster that has moved.

**Who tried to break it.** A tester who did not write it backed up into one folder through two coordinators, after a rolling restart, a kill, checkpoints, an upgrade
and the loss of the catalog, on both catalogs. None was refused. A copy of a cluster with the embedded catalog was, and so was the original in a folder that the copy
had written last.

**A backup from before they parted (W04).** A backup now lists when each node's folder was made, which `cp`, `rsync` and `tar` cannot carry over. If no folder is the same as in the earlier backup, it is refused until it is given `--moved`.
Replacing nodes one by one between backups needs no flag. Addresses and host names were weighed, but containers change those at every start. A clone of whole disks has every byte and time of its original, so nothing in it can tell.
The test is `test_W04_*` in tests/defects/test_backups.py. A backup asks each node once more.

Where the file system does not record when a folder was made, the time of the last change to a worker's `disk-id` stands for it, which no copy carries over either (`test_W04_*` in tests/defects/test_operators_tools.py).

**Why a clone of whole disks stays open.** Take two histories. In one a cluster is backed up, stopped and started again. In the other its disks are cloned while it is stopped, and the clone is started in its place.
Every node reads the same bytes in both, and so does the command in the backup's folder. The first must be accepted, so the second is. Only the identity of the hardware differs, and that also changes whenever a container is rescheduled.
The original's next backup is refused, so the mistake does not stay hidden, and neither cluster loses a row.

**Weighed again, and not built.** Never to prune across a restart without a flag would save the original's last version from a clone. But every upgrade is a restart, so a nightly backup would keep
one version for each for good, deleted rows and all, until somebody gave the flag by habit. As it is, that version stays for as long as any other, and the original's next backup is refused at once.
