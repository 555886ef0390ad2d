# A full disk under the embedded catalog could never be freed

**How it showed.** Loads filled the one disk of a local cluster. Every `DROP TABLE` then ended with `outcome_unknown`, and `cluster restart` failed half way.

**Found by.** A tester of the operator's tools.

**Cause.** Freeing space takes entries in the catalog and its mirrors, and a checkpoint. Starting takes a new `cluster.json`. Nothing kept room for them.

**Fix.** Files of filler hold that room (`storage/spare`), and give up as much as one write needs when the disk refuses it.

**Test.** `test_a_cluster_whose_one_disk_is_full_*` in tests/defects/test_operations.py.

**Cost.** The embedded catalog and each mirror take as much again as their size, and 1 to 2 MiB. On a file system whose snapshots keep the filler, it frees nothing.

**Who tried to break it.** A tester who did not write it filled the 60 MB disk of three workers and two coordinators with loads, and then to the last byte
before each step. Up to 150 new tables, a stop, a start and a drop all went through, the room came back, and no acknowledged row was lost.
