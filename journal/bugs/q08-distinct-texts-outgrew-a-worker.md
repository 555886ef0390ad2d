# Q08: a distinct count of texts outgrew a worker

**How it showed.** `COUNT(DISTINCT text)` by 30,000 groups failed, and took a worker with `--memory=512` to 2 GB.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion begins each group with a table of tens of kilobytes, and counts its memory only between batches.

**Fix.** `exact/physical/distinct.rs` keeps a set that takes only what its texts need, also under FILTER, ROLLUP and windows.

**Test.** `test_Q08_*` in `tests/defects/test_sql.py`, which now asks for the answer too, with siblings in `test_plans.py`.

**Cost.** An allocation for each distinct text of each group. Plans name a new function, so a coordinator runs such a query alone while its workers are of an earlier version.

**Who tried to break it.** A second engineer, who did not write it, compared some 300 distinct counts and lists, of texts and tuples, under FILTER, ROLLUP and windows, with DuckDB. [Tuples of intervals were wrong](what-a-tuple-hid.md), and a count over a subquery's bounds [still took 3 GB](the-part-around-bounds-had-its-own-rules.md).
