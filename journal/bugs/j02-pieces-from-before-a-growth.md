# J02, P02: pieces of a lookup from before a growth

**How it showed.** Within 10 s of a growth of the partitions, a partitioned lookup counted 1,195,383 rows for 900,000, marked exact, and the wrong index was kept.
With integer keys the query failed as internal.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A holder kept each partition's pieces under the index's identity and the partition's number. The identity did not say of how many partitions.

**Fix.** The number of partitions is in the key of every index. An identity also went by a table's edition even where segments had been ruled out, and by
that of a gathered side. It now names the segments that are read unless they are all the table's, and one with a gathered side holds only within its query.

**Test.** `test_J02_*` in `tests/defects/test_joins.py`, and `test_P02_*` in `test_promises.py`.

**Cost.** Every index is built again once after a growth.

**Who tried to break it.** A second engineer, who did not write it, checked joins of five shapes against DuckDB across renames, swapped columns, a table made anew, corrections and two growths, resuming each on another coordinator with a worker killed. All 135 answers were right.
