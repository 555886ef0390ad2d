# A sort around a subquery's bounds failed for memory

**How it showed.** `SELECT s, m_low FROM (SELECT s, AVG(v) AS m .. GROUP BY 1) ORDER BY s` failed with "Memory Exhausted while Sorting", on 300,000 texts of 32 bytes, or some 30,000 long ones.

**Found by.** A tester of SQL.

**Cause.** The subquery's rows were given to the sort in slices, each of which DataFusion counted as the whole. And that sort had 256 MiB of its own, and no disk.

**Fix.** Each piece is a copy. The query around the bounds has the budget and the disk of any exact-only query, and a large answer of its lies on the disk too.

**Test.** `test_a_sort_around_a_subquerys_bounds_spills` in `tests/defects/test_memory.py`.

**Cost.** It has `--exact-memory`, which on a small coordinator is less than 256 MiB, and a LIMIT no longer spares it a whole sort.

**Who tried to break it.** A tester who did not write it ran sorts, groupings and windows around 150,000 long texts on a coordinator of 512 MiB. None was wrong. Two distinct counts there, which had been answered, now end with `out_of_memory`. Filters on a text column, and many functions of one, failed there both before and after this fix.
