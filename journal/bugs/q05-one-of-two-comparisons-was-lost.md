# Q05: one of two comparisons of a column was lost

**How it showed.** Over a view with `state = 'a'`, `WHERE 'a' = state` found no rows.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's filter pushdown merged a column's comparisons as if each constant stood on the right, and ordered NaN by its sign. It also moved `random() < 0.5` below a join, where it kept or dropped all the partners of a row together.

**Fix.** That rule is off. `plan/sql/filters.rs` moves conditions, merges none, and leaves those that call `random()` where they were written.

**Test.** `test_Q05_*` in `tests/defects/test_sql.py`, and `test_a_random_condition_is_asked_of_each_joined_row` in `test_plans.py`.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
ran about 8,000 random queries of unions, outer joins, subqueries, windows and filters against DuckDB. No filter was lost.
