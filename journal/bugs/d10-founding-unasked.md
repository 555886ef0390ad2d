# D10: an emptied catalog founded another cluster, and took a load

**How it showed.** The machine with the embedded catalog and one worker was replaced. A load was acknowledged with one copy, and
the count was 5 for 1,005.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A coordinator founded a cluster whenever it found the log empty, and running workers never spoke to it again. D11 let
one host suffice.

**Fix.** A catalog with no workers answers nothing. It is founded only once a worker with a new disk has come and 3 s have passed,
and neither an announcement nor the coordinator's own folder tells of an earlier cluster. `--new-cluster` overrides that, and
`cluster up` sets it for a cluster that it has just made. If every old worker is down and the coordinator's folder is lost too,
nothing can tell, and new workers do found a new cluster. The old ones then refuse it, and keep their files.

**Test.** `test_D10_*` in tests/defects.

**Cost.** A new cluster on separate machines starts 3 s later. A coordinator is not ready until a worker has joined. Its folder
has one more file, `cluster-id`.

**Who tried to break it.** A second engineer, who did not write it, started three coordinators on empty disks without the flag, on each kind of
catalog, which served within 5 s. The case that nothing can tell is real, and [has been fixed since](d10-founding-with-every-old-disk-down.md).
