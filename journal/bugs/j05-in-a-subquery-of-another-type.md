# J05: `double IN (SELECT decimal)` lost matches

**How it showed.** One price in twenty was not found, and a date sought among timestamps overflowed.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The operands of IN, ANY and ALL over a subquery were left to DataFusion's coercion.

**Fix.** They are unified like those of `=`, by a cast of the value or of the subquery's column.

**Test.** `test_J05` in `tests/defects/test_joins.py`, and `test_operands_have_one_type_wherever_they_meet` in `test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it,
tried IN, ANY and ALL between floats, doubles, decimals, long integers, dates and timestamps. All were DuckDB's.
