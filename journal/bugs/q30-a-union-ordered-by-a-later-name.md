# Q30: ordering a union by a later branch's name panicked

**How it showed.** `SELECT a .. UNION ALL SELECT b .. ORDER BY b` was an internal error.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion added the missing column to just the branches that had it.

**Fix.** As in DuckDB, the name stands for its position. A union whose branches end up of unequal widths is refused.

**Test.** `test_Q30_*` in `tests/defects/test_sql.py`, with siblings in `test_plans.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, ordered fifteen unions, EXCEPTs and INTERSECTs by swapped, hidden and qualified
names. None was wrong or an internal error. Six that DuckDB answers are refused, such as a union in parentheses.
