# A copy of a cluster's folder used the original's data

**How it showed.** After `cp -a`, a DELETE in the copy deleted the original's rows. A folder that was moved came up empty, and with etcd as a new cluster.

**Found by.** A tester of the operator's tools.

**Cause.** `cluster.json` has each node's folder as an absolute path.

**Fix.** It also says where it was written, and the nodes' folders inside that place go along. For an earlier release's, the place is inferred from those. A
copy has its original's keys and addresses, so it is first started only while that is down, and takes other ports. It is refused if it would share a folder.

**Test.** `test_a_copy_of_a_clusters_folder_*` and `test_a_cluster_whose_folder_is_moved_*` in tests/defects/test_catalog.py.

**Cost.** `cluster.json` has one more field. With etcd, a copy and its original cannot run at once.

**Who tried to break it.** A tester who did not write it moved clusters of both catalogs, which kept their rows, and a copy beside its running original was
refused. But a copy that had been in use under an earlier release went back to the day of the copy at the upgrade, and a copy whose original had been renamed
started beside it and stopped its answers.

Now a copy from an earlier release waits for the operator's word, unless neither has been started since. Any folder that is in a new place asks whether its old
ports answer to its keys, and takes new ones, so a move changes the URLs too. `test_a_copy_from_an_earlier_release_*` and the case `[moved]` show both.

A second tester left a worker out of a copy's first start. The copy then took the original's worker for its own, and one of the two stopped with `catalog_forked`.
So a first start in a new place is of all the nodes, and one that fails does not count: a node that cannot start must be mended, emptied or taken out of
`cluster.json`. `test_a_copy_of_a_clusters_folder_is_first_started_whole` shows it.

That tester also left an empty folder in the old place of an earlier release's cluster, which then started on empty folders there. It is now each node's own folder
that shows a move (`test_an_earlier_releases_cluster_that_is_moved_out_*`).

On builds with these two changes, that tester's partial start was refused, and clusters of 490106c that were moved in three ways, or not at all, had their rows.

A third tester moved clusters of 255d56e and of this release in seven ways each: with an empty folder or an empty `data` left behind, without a retiring worker's folder, after a
partial start and an `add` (both refused), and after a failed start, from which one was moved back. All had their rows, took a load and restarted.
