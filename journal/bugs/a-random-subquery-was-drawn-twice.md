# A subquery that was written once was drawn several times

**How it showed.** With `WHERE k IN (SELECT .. ORDER BY random() LIMIT 100)`, the total of a `ROLLUP` was not the sum of its groups, and `COUNT(DISTINCT id)` exceeded `COUNT(*)`.
`k = ALL` of one random row held for none. A random CTE had new rows in every turn of a recursive one.

**Found by.** A tester of the exact answers.

**Cause.** An aggregation that is split into blocks has its subqueries copied into each, after `once` has looked for repeats. `once` passed over the copies of a random subquery that spell out
`ALL` or `IN`, and counted a use in a recursive step as one.

**Fix.** No aggregation is split so that a part is copied which might not give the same rows twice (`nested/split.rs`). The other copies are run once (`sql/once.rs`).

**Test.** `test_a_subquery_that_draws_lots_*` in `tests/defects/test_plans.py`, two.

**Cost.** Such an aggregation has no estimates, also where its subquery only has a `LIMIT`, a window or groups of floats.

**Who tried to break it.** A second engineer, who did not write it, found that `x > ALL (..)` still drew once for a value and once for a NULL, and that inside a CTE the copies of
`= ALL` and `NOT IN` still had draws of their own.

After that: such a subquery is labelled as it is copied (`keep_draw`), and the two readings of `ALL` and `ANY` count as two uses. `test_a_subquery_that_draws_lots_*` in
`tests/defects/test_functions.py` shows it.

A second engineer, who did not write it, ran ten such queries 16 times each, in a view, a `HAVING`, an `ON` and another subquery. Each was drawn once, and two that were written alike were drawn apart. Of 15 more, none had become wrong or refused.

Another, who did not write it, tried the first fix only. Ten random subqueries under split aggregations were each drawn once, and 28 steady ones equalled DuckDB. Of 13 recursive CTEs,
one differed, as before the fix: `(SELECT random())` in the step is drawn once, and by DuckDB in every turn. Six queries had lost their estimates, as the cost says.

PostgreSQL 15 draws that once too, so it stays, and is among [the differences from DuckDB](../../docs/sql.md#differences-from-duckdb).
