# Q23: plain SQL failed

**How it showed.** `COALESCE(day, '2026-01-01')` was refused, and `CEIL(0.5)` overflowed.
IN under OR, of a subquery with no alias, named a column twice. The CASE that guards a division was the simplifier's.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion finds no type for a date and a text, and gives CEIL no digit to carry into.

**Fix.** A text among the arguments of COALESCE, NULLIF, GREATEST and LEAST takes the type of a date or a time beside it. CEIL and
FLOOR get a digit more. Such a subquery's column gets a name and a table of its own.

**Test.** `test_Q23` in `tests/defects/test_sql.py`, and `test_operands_have_one_type_wherever_they_meet` in `test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it,
tried texts beside dates in four functions, and CEIL, FLOOR and ROUND with a carry. All were DuckDB's.
