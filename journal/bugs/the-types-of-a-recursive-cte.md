# A recursive CTE was refused if its first turn changed its type

**How it showed.** One that began with an EXCEPT of two types failed with "Cannot project plan column 0". So did one that began with `kind + 1`, `length(s)` or `date_trunc('month', MIN(day))`.

**Found by.** The author of [the fix to EXCEPT](q19-more-numbers.md) found the first, which that fix caused, and the author of this one the rest.

**Cause.** DataFusion types the rows that are fed back, and casts the later turns, before `adapt` has given the first turn DuckDB's types.

**Fix.** Its casts are dropped. `adapt` takes the first turn first, and gives its types to the rows that are fed back and to the later turns.

**Test.** `test_the_turns_of_a_recursive_cte_*` and `test_branches_of_three_kinds_*` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared some 20 recursive CTEs of dates, texts, decimals and sums with DuckDB, and random ones whose turns change
their type. All that were answered agreed, and none was newly refused.
