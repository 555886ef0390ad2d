# One damaged member kept a stopped catalog down for good

**How it showed.** Its etcd ended at every start, and the two sound members waited for it.

**Found by.** A tester of the operator's tools.

**Cause.** [The longest log starts first](../catalog-members.md), and a member read only where its log ended.

**Fix.** A member first runs etcd on its files, with no keys and so out of the others' reach. If that ends by itself, the member reports no log, as a wiped
one does, and is replaced once the others have a quorum. It tries again every 5 s meanwhile, since the disk may only have been full.

**Test.** `test_a_catalog_that_was_down_starts_*` in tests/defects/test_catalog.py.

**Cost.** etcd reads its files twice at each start. Damage that takes it over 5 s to find is not noticed.

**Who tried to break it.** A tester who did not write it killed the cluster 15 times, and removed, emptied, cut or overwrote parts of one member's database or
log, or killed the members again as they started. It was always up within 3 s, with every row.
