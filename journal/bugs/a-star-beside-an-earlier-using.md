# A star was refused for a USING in a CTE

**How it showed.** `WITH a AS (.. t JOIN u USING (id)) SELECT * EXCLUDE (x) FROM t JOIN u ON ..` was refused, and so was `*` over a semi or an anti join there.

**Found by.** A tester of [the fix that brought it on](using-named-the-wrong-side.md).

**Cause.** DataFusion takes from a `*` what any join below has merged. The way around that was to write the `*` out table by table, which was not done for these.

**Fix.** Once an item of a FROM is planned, each USING in it becomes an ON (`hide_merges` in `sql/using.rs`). Only a USING in the subquery of an expression still has a `*` written out, now over
semi and anti joins too. With `EXCLUDE` or `REPLACE` that one stays [refused](../../docs/sql.md#differences-from-duckdb): DataFusion lets nothing change such a subquery before it opens the `*`.

**Test.** `test_a_using_in_a_cte_or_a_from_*` in `tests/defects/test_names.py`, and `test_any_star_may_be_*` in `tests/defects/test_remnants.py`.

**Cost.** A statement with a USING has each item of its FROMs walked once more.

**Who tried to break it.** A second engineer, who did not write it, compared some 45 stars beside a USING in CTEs, views and subqueries with DuckDB and with the build before. None had
become wrong or refused. But in both builds, a `*` over `z JOIN u ON ..` lacked a column if a CTE or a subquery had `z SEMI JOIN u USING (id)`, or an anti join.
