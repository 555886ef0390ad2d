# A join without an equality was wrong once it outgrew its memory

**How it showed.** A `LEFT JOIN .. ON x BETWEEN lo AND hi` gave 22,000 rows for 13,000, marked exact. `RIGHT JOIN`, `EXISTS` and `NOT EXISTS` were wrong too.
It took only a smaller side of 96 MB on nodes of 1 GiB, and no fault.

**Found by.** A tester of the core.

**Cause.** When DataFusion's nested loop is refused memory, it starts again in a way that spills. There each stream gives the rows that it did not match
itself as unmatched. It also runs its input a second time.

**Fix.** That way is closed: its spill file is refused (`exact/node/checked.rs`), whichever operator ran short. The join's own memory is no longer
judged by `--exact-memory`, which overcounts it, but by the node's limit.

**Test.** `test_a_join_without_an_equality_is_right_beyond_its_memory` in `tests/defects/test_edges.py`.

**Cost.** One side of such a join must fit in a node's memory, about twice. Otherwise the query ends with `out_of_memory`.

**Who tried to break it.** A tester who did not write it compared 35 such joins with DuckDB, some over inputs that spill, and some 300 joins with an equality and 150 sorts, groupings and windows at an `--exact-memory` of 4 or 8 MiB. None that was answered was wrong, though at 4 MiB many joins of wide rows were refused. A side larger than a node's memory ended with `out_of_memory`, and the nodes lived.
