# Q20: queries computed with the bits of an infinite date

**How it showed.** `year`, `epoch` and casts of a loaded infinite date gave numbers that were not DuckDB's.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** An infinity is stored as the greatest value of its type, and nothing knew of it.

**Fix.** If the stored range of any date or timestamp in a query's tables reaches infinity, each time that the query computes with
is checked, and an infinite one fails it. They are still selected, compared and grouped, and stay infinite between DATE and
TIMESTAMP (`dialect/infinity.rs`).

**Test.** `test_Q20` in `tests/defects/test_sql.py`, and `test_an_infinite_date_is_compared_and_grouped_but_not_computed_with` in
`test_types.py`.

**Cost.** In such a query, a function or a cast of a time rules out no segments.

**Who tried to break it.** A second engineer, who did not write it,
tried the filter of a load, which [was not guarded](a-load-filtered-by-an-infinite-date.md).
