# A subquery as a value failed in DataFusion's words

EA11's rest, and leads of three model testers.

**How it showed.** `COUNT(*) FILTER (WHERE id IN (SELECT ..))` failed with a dump of DataFusion's expression. So did any `EXISTS`, `IN` or `ALL` outside a `WHERE`, and a subquery that names a row two levels out.

**Cause.** DataFusion makes joins of them only in a filter, and nothing looked at what it had left.

**Fix.** They are computed in a select list, with the joins that they would have under an OR (`sql/marks.rs`). DataFusion names each just `IN`, so two aggregates that differ only there would be one: each gets a label.
What has still not become a join is refused with advice (`correlated::require_joined`), and four of DataFusion's own refusals are reworded. `INTERVAL (CAST('3000000000' AS INT)) SECOND` now fails as its cast does.

**No bug.** `(SELECT MAX(s::INT) FROM b WHERE b.s = a.s)` fails on a row that no outer row asks for in DuckDB too. With the cast outside the `MAX` it is answered, and so is `INTERVAL (-2) DAY`.

**Test.** `exists_and_in_are_values` in `tests/defects/sql/subqueries.sql`, and `test_a_subquery_or_a_list_*` in `test_every_function.py`.

**Cost.** Two more walks of an exact-only plan. Such a query has no estimates.
