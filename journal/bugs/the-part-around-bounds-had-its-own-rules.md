# The part around a subquery's bounds was planned by other rules than any query

**How it showed.** Over the PostgreSQL wire, `.. SUM(m_low) .. WHERE a = 3 GROUP BY ROLLUP (a, h) ORDER BY a NULLS FIRST, h LIMIT 4` lacked its total. `COUNT(DISTINCT m_low::TEXT)` by 100,000 groups took a coordinator of 768 MiB past 3 GB. A CTE with a LIMIT that was used twice met an internal error.

**Found by.** A tester of the fixes to memory and cancels.

**Cause.** That part had all of DataFusion's rules for physical plans, which the exact-only path has given up, and lacked [the small sets](q08-distinct-texts-outgrew-a-worker.md).

**Fix.** It has the same rules and sets as that path. A part that would have to be run once for several uses is refused.

**Test.** `test_the_part_around_a_subquerys_bounds_is_planned_*` and `test_Q08_distinct_texts_of_a_subquerys_bounds_*` in `tests/defects/test_runaways.py`.

**Cost.** It may sort rows that are in order already.

**Who tried to break it.** A second tester put ROLLUP, DISTINCT, a window, a union and ORDER BY with LIMIT around a subquery's bounds. The rows were those of
the build before.
