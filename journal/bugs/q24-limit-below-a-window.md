# Q24: a limit shrank a window over all rows

**How it showed.** Under `ORDER BY region, place LIMIT 5`, `COUNT(*) OVER ()` was 5 for 400,000, and a share of 0.6% was given as 20%.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's sort pushdown handed the limit to any step that already had the order, and so to the sort below a window.

**Fix.** DataFusion's rules for physical plans are all off. `exact/physical/arrange.rs` gives each step its own sort and shuffle, and hides from it all that is known of its input. A finished plan that lacks the order, limit or columns that were asked for is an error.

**Test.** `test_Q24_*` in `tests/defects/test_sql.py`, and the composed random queries.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
ran about 8,000 random queries of unions, outer joins, subqueries, windows and filters against DuckDB, and found no wrong answer, but that [a computed sort key failed](a-computed-sort-key-failed.md).
