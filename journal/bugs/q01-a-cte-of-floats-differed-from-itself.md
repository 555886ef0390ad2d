# Q01: a CTE of floats differed from itself

**How it showed.** A CTE of `SUM(double)`, joined to its own MAX, lost half of the best groups.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Each use was optimised apart, so the floats were summed twice, in two orders. The same held for a view or a subquery that was written twice.

**Fix.** `plan/sql/once.rs` finds, before any rule has run, each repeated part that could differ between its uses, and puts it under a step that no rule moves anything through. `exact/steps.rs` runs it once, on disk if it is large. A block does not take a subquery's value from such a part.

**Test.** `test_Q01_*` in `tests/defects/test_sql.py`, with siblings in `test_plans.py`.

**Cost.** Such a part is computed whole, with no filter or column of its uses pushed in. If it outgrows a materialized result, the steps that read it run on the coordinator alone. An aggregate that is filtered by a subquery over such a part has no estimates.

**Who tried to break it.** A second engineer, who did not write it,
joined CTEs of float totals to themselves and to their own sums, sorted and limited, on small tables. None differed from DuckDB.
