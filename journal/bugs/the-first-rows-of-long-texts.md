# The first rows in the order of a long text did not fit in memory

**How it showed.** `ORDER BY s LIMIT 100` over a million texts of 960 bytes ended with `out_of_memory` at `--memory=1000`, though `LIMIT 50000` was answered.

**Found by.** A tester of SQL.

**Cause.** A sort under a small LIMIT keeps only its first rows, and cannot spill. Its texts are views, so each row that it keeps holds on to all the texts of its batch.

**Fix.** An attempt that follows a shortage gives such a sort copies of its texts, as it does a window (`physical/windows.rs`).

**Test.** `test_the_first_rows_of_long_texts_*` in `tests/defects/test_memory.py`.

**Cost.** None for a query that fits at its first attempt.

**Who tried to break it.** A tester who did not write it compared random orders, limits and offsets over texts with DuckDB, after a shortage. None was wrong.
