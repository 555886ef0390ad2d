# NOT IN of an empty list failed for memory

**Found by.** A model tester of analysts' SQL (AF02).

**How it showed.** `k NOT IN (SELECT ..)` over a large table ended with `out_of_memory` if the subquery had no row, had a NULL, or was too large to materialize.

**Cause.** Only a small subquery with values and no NULL became a plain anti join. Otherwise DataFusion hashes the whole outer side on one node.

**Fix.** In the other cases the subquery's rows and values are counted, the outer rows are tested by those two numbers, and a plain anti join follows (`exact/optimize/join.rs`).

**Test.** `test_AF02_*` in `tests/defects/test_beyond_memory.py`.

**Cost.** A large subquery is read twice. So one whose rows could then differ, as under a `LIMIT` or a window, is left as it was.

## On many cores

**How it showed.** The test passed on four cores, and failed with `out_of_memory` on sixteen, 9 times of 9.

**Cause.** Huge pages. Each thread has the allocator's blocks of every size, and a huge page is held whole once a byte of it is used. With eight threads, a worker of 512 MiB held 197 to 221 MiB in a query for which
it otherwise holds 66 to 78, and an attempt is ended near 256.

**Fix.** A node with under 256 MiB for each core does without huge pages (`choose_page_size` in `memory`). The query then ended exact 8 times of 8, with sixteen threads a worker.

**Cost.** On such a node, [3% to 13% more processor time](../idle-memory.md).
