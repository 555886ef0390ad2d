# Clauses were dropped under WITH RECURSIVE, and elsewhere

**How it showed.** Under WITH RECURSIVE, a CTE that is a union lost its LIMIT, its ORDER BY and its own WITH. One that named itself under an IN failed with `internal`, and one that took a count from a subquery with "nullability differs".
`COUNT(DISTINCT t.*)` was 1. `SELECT 'total', COUNT(*) .. GROUP BY ALL` of no rows had no row. `CONNECT BY`, `WITH ORDINALITY` and Hive's `GROUPING SETS` were ignored.

**Found by.** A tester of the exact answers.

**Cause.** DataFusion reads only the two branches of any such union, and never looks at the other clauses. It groups by every item that is no aggregate.

**Fix.** A union that does not name itself is planned as any CTE, and one that does is refused with such clauses (`sql/recursion.rs`). Every column of a turn may be NULL. Constants are no keys. The rest are refused.

**Test.** `test_no_clause_of_*` and `test_a_constant_is_no_key_*` in `tests/defects/test_names.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared some 30 queries with `WITH RECURSIVE` or `GROUP BY ALL` with DuckDB, and all that were answered agreed.
`GROUP BY ALL` with only a subquery to group by is newly refused, and so is one whose subquery groups by a constant.
