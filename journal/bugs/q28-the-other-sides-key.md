# Q28: an outer join gave the key of its other side

**How it showed.** `SELECT s.id, .. FROM billed b FULL JOIN shipped s .. WHERE b.id IS NULL` gave `b.id`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's physical projection pushdown matched columns by their bare names and places.

**Fix.** DataFusion's rules for physical plans are all off. `exact/physical/arrange.rs` gives each step its own sort and shuffle, and hides from it all that is known of its input. A finished plan that lacks the order, limit or columns that were asked for is an error.

**Test.** `test_Q28_*` in `tests/defects/test_sql.py`.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
ran about 8,000 random queries of unions, outer joins, subqueries, windows and filters against DuckDB, full joins among them. No key was taken for another.
