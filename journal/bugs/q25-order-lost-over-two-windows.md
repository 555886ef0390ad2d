# Q25: ORDER BY and LIMIT were dropped over two windows

**How it showed.** `ORDER BY region, product, id LIMIT 5` gave all 3,000 rows, unsorted.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion dropped the last sort as needless, with its limit, and then weakened the merge that had made it so.

**Fix.** DataFusion's rules for physical plans are all off. `exact/physical/arrange.rs` gives each step its own sort and shuffle, and hides from it all that is known of its input. A finished plan that lacks the order, limit or columns that were asked for is an error.

**Test.** `test_Q25_*` in `tests/defects/test_sql.py`.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
ran about 8,000 random queries of unions, outer joins, subqueries, windows and filters against DuckDB, and found no wrong order, but that [a computed sort key failed](a-computed-sort-key-failed.md).
