# Q26: a step that was written twice was taken once

**How it showed.** `SELECT x * 2 AS x FROM (SELECT x * 2 AS x FROM (..))` doubled once.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The rule that drops unused columns also drops a projection that is spelled like the one below.

**Fix.** No plan can do without that rule. While it runs, a projection that gives a new value an old name is kept apart from the one above it, so the two are never merged.

**Test.** `test_Q26_*` in `tests/defects/test_sql.py`, with siblings in `test_plans.py`.

**Cost.** None that can be measured.

**Who tried to break it.** A second engineer, who did not write it,
tried three doublings with filters between, swapped names, and random subqueries that all reuse their names. No step was dropped.
