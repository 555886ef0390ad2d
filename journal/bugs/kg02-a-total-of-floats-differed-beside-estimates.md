# KG02: a CTE's total of floats differs between its uses in a query with estimates

**Found by.** A model tester of the fix of [KA09](a-total-of-floats-differed-between-uses.md).

**How it showed.** `WITH t AS (SELECT SUM(f) AS total FROM events) SELECT COUNT(*) FROM events, t WHERE total = (SELECT MAX(total) FROM t)` ended `exact` with 0 in about half of its runs, and with all 300,000 rows in the rest. `AVG`, `STDDEV` and two scalar subqueries do the same. Without estimates it is always right.

**Promise.** An exact answer is exact, and a CTE has the same rows wherever it is used (docs/sql.md).

**Cause.** Only an exact plan is marked, by `mark_totals` in crates/sql/src/once.rs. A plan with estimates answers each use as a subquery of its own, and its last update is the exact answer.

**Fix.** A query has no estimates if two different subqueries that it would answer first take the same total of floats (`share_a_total`). Those that take different totals of one CTE, such as its mean and its deviation, keep theirs.

**Test.** `KG02` in tests/defects/test_core_under_strain.py.
