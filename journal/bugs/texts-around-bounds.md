# A filter on a text failed around a subquery's bounds

**How it showed.** `SELECT s, m_low FROM (SELECT s, AVG(v) AS m .. GROUP BY 1) WHERE s = 'x'` failed with "Utf8View == Utf8", as did `upper(s)`. `GROUP BY left(s, 6)` panicked, and the node lived.

**Found by.** A tester of [the sort around bounds](a-sort-around-bounds.md).

**Cause.** The query around the bounds was planned over plain texts, and given the subquery's views.

**Fix.** Each piece is cast to the types that were planned.

**Test.** `test_texts_may_be_filtered_*` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it sent 70 queries that filter, sort, group and compute around bounds, with keys of ten kinds, NULLs and long texts.
Each had the rows of the same query without bounds.
