# D14: a witness whose folder was put back from a copy vouched for an old catalog

**How it showed.** The catalog and the folders of the coordinator and of one witness were restored from copies, and the other witness was down. Answers lacked
a load. [That was said to be beyond any fix](d14-a-witness-rolled-back.md).

**Found by.** A tester of the catalog's fixes.

**Cause.** A worker knew its folder only by the bytes in it.

**Fix.** `catalog-marks` has in it its own inode and time of birth, which no copy shares. A worker that finds others counts as one that has lost its mirror,
also after more restarts, until a coordinator that is serving has told it how far the log has gone.

A snapshot of a whole disk or file system keeps both, and so do hard links. For those the argument stands.

**Test.** `test_a_load_is_not_missed_when_*[files]` and `test_D14_a_worker_whose_folder_*` in tests/defects/test_catalog.py. The case `[file_system]` is
expected to fail.

**Cost.** The first start after a worker's folder has been copied to a new disk waits for all other hosts, unless a coordinator is serving. So does every cold
start on a file system that numbers its files anew at each mount.

**Who tried to break it.** A tester who did not write it copied the folders of clusters of 3 and 9 workers to a new place, and after one whole start killed them
and started them without a worker, three times each. They always answered. No catalog was rolled back, so this tries only the cost.

Another put back the catalog and two of three workers' folders from a copy, with and without the coordinator's, and left the third worker down. In all three
runs the cluster waited, and had every row once that worker was back.

A copied cluster of two hosts that was stopped the moment its first start ended still waited for both at the next. After running for 3 s it served with one.
