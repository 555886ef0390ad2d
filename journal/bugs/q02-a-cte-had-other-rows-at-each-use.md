# Q02: a CTE had other rows at each use

**How it showed.** With `random()`, or ties under LIMIT or ROW_NUMBER, 998 of a CTE's 1,000 rows were not in itself.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** It was written out at each use, and computed at each.

**Fix.** `plan/sql/once.rs` finds, before any rule has run, each repeated part that could differ between its uses, and puts it under a step that no rule moves anything through. `exact/steps.rs` runs it once, on disk if it is large. A block does not take a subquery's value from such a part.

**Test.** `test_Q02_*` in `tests/defects/test_sql.py`, with siblings in `test_plans.py`.

**Cost.** Such a part is computed whole, with no filter or column of its uses pushed in. If it outgrows a materialized result, the steps that read it run on the coordinator alone. An aggregate that is filtered by a subquery over such a part has no estimates.

**Who tried to break it.** A second engineer, who did not write it,
used CTEs with `random()`, LIMIT and ROW_NUMBER twice, under IN, OR, NOT EXISTS and renamed columns. All held. [A random operand was drawn twice](a-random-operand-was-drawn-twice.md), though.
