# Q29: a window counted on an order that was lost

**How it showed.** Two windows on 400,000 rows failed with "Expects PARTITION BY expression to be ordered".

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A sort was left out because of an order or a constant that a shuffle or a join then forgot.

**Fix.** DataFusion's rules for physical plans are all off. `exact/physical/arrange.rs` gives each step its own sort and shuffle, and hides from it all that is known of its input. A finished plan that lacks the order, limit or columns that were asked for is an error.

**Test.** `test_Q29_*` in `tests/defects/test_sql.py`.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
ran about 8,000 random queries of unions, outer joins, subqueries, windows and filters against DuckDB, and found no wrong answer, but that [a computed sort key failed](a-computed-sort-key-failed.md).
