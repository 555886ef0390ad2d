# KJ03: a total of floats differs between a block and a subquery of another

**Found by.** A model tester of the fix of KG02.

**How it showed.** `WITH t AS (SELECT SUM(f) AS total FROM events) SELECT COUNT(*) FROM events, t HAVING MAX(total) = (SELECT MAX(total) FROM t)` ends `exact` with no row in most runs. `SELECT MAX(total) - (SELECT total FROM t) FROM events, t` is not 0. Without estimates both are right. It was so before that fix too.

**Promise.** A CTE has the same rows wherever it is used (docs/sql.md).

**Cause.** crates/plan/src/nested/mod.rs gives `share_a_total` only the subqueries that are answered first. Here one use is such a subquery, and the other is a block of its own.

**Test.** `KJ03` in tests/defects/test_capitals_and_totals.py.

**Fix.** Such a query has no estimates either, if a block takes the total that a CTE or a view in one of those subqueries does.
