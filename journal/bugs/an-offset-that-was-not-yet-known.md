# An offset that was not yet known was taken for harmless

**How it showed.** `LAG(x, (SELECT 0), 99 IGNORE NULLS)` gave 99, and `NTH_VALUE(x, (SELECT -1))` gave values, where DuckDB gives NULL.

**Found by.** A tester of the fix that judges a computed offset by its value.

**Cause.** One that could not be worked out passed the refusal, and the optimiser worked it out later.

**Fix.** It is refused.

**Test.** `test_an_offset_or_place_that_is_not_yet_known_*` in `tests/defects/test_types.py`.

**Cost.** A harmless one, such as `(SELECT 2)`, is refused there too.

**Who tried to break it.** A tester who did not write it tried 18 ways to write an offset or a place. None gave a wrong answer, and the two above are refused. Besides `(SELECT
2)`, `NTH_VALUE(x, NULL)` used to be answered and is now refused.

A second engineer, who did not write it, put 26 spellings of an offset into nine calls. The 88 that both answered agreed with DuckDB.
