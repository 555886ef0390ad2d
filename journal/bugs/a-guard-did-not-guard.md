# A condition did not guard the next, away from a scan

**How it showed.** `HAVING SUM(y) <> 0 AND 100 // SUM(y) > 20` failed with `division_by_zero`, and so did such a WHERE over a window, a LIMIT, a join, or a union too long to take copies of it.

**Found by.** A tester of [the bound on the optimizer's copies](copies-that-the-optimizer-makes.md), which brought on the last.

**Cause.** Only a scan asked its conditions one after another. Elsewhere they were one AND, both sides of which DataFusion computes for nearly all rows.

**Fix.** Once a plan is otherwise finished, a condition that may fail is put in a CASE behind those before it (`guards.rs`).

**Test.** `test_a_condition_guards_the_next_*` in `tests/defects/test_plans.py`.

**Cost.** Such a filter copies the rows that pass each guard. It was not measured.

**Who tried to break it.** A tester who did not write it compared some 190 queries with DuckDB: random conditions in inner and outer joins and in `EXISTS`, and some in
`HAVING` and `QUALIFY`. All that both answered agreed, and none that had worked failed.

A second engineer, who did not write it, compared 300 more random joins and subqueries on both paths, and all agreed. But a guard inside a `CASE WHEN` or under an `OR`,
as in `y = 0 OR 100 // y > 30`, still failed where DuckDB answers.
