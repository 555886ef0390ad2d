# D15: an emptied catalog did not catch up

**How it showed.** With the embedded catalog's folder lost and three mirrors in reach, nothing was answered until an operator
copied one by hand.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The coordinator founded another cluster at once, and then turned away the workers that could have mended it.

**Fix.** An empty log is no longer founded unasked ([D10](d10-founding-unasked.md)). It takes the mirror of the first worker
that comes, and then waits for the others like any old catalog. That works for etcd too. If the lost folder is put back later, it
may end in entries that no mirror had, whose numbers have been used since. It then gives way to the mirror, since a coordinator
had made sure that they were never acknowledged.

**Test.** `test_D15_*` in tests/defects. In `rollback.rs` the emptied catalog must now refuse while the workers are down, and
catch up when they start. In `operating.rs` it is founded again with `--new-cluster`, which the workers must still refuse.

**Cost.** A log that gives way begins at a checkpoint, so earlier queries cannot be resumed, nor earlier loads undone.

**Who tried to break it.** A second engineer, who did not write it, emptied the catalog with two of three mirrors damaged, and with only stale
ones running, and lost nothing. With `--trust-catalog` [it lost a load](a-trusted-catalog-and-a-stale-mirror.md).
