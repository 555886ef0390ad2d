# A computed constant was refused as NULL, though it was not

**How it showed.** `LAG(x, CASE 'year' WHEN 'year' THEN 12 ELSE 1 END)` was refused with "an offset cannot be NULL", and `STRING_AGG(s, COALESCE(NULL, ','))` likewise. Both equalled DuckDB at `490106c`.
`LAG(x, 0, 9 RESPECT NULLS)` was refused as if it ignored NULLs.

**Found by.** A tester of [the fix that caused it](a-cast-hid-a-constant.md).

**Cause.** `may_be_null` in `dialect/refusals.rs` judged a constant by its shape, before it had been worked out.

**Fix.** One that may be NULL by its shape is worked out, and is refused only if it is NULL or cannot be worked out. `RESPECT NULLS` is let through.

**Test.** `test_a_computed_constant_that_is_not_null_is_not_refused_as_one` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared 486 queries with computed constants to DuckDB. 337 were equal, against 70 before, and 128 were refused.
But the fix let a wrong answer through: `LAG(x, CASE WHEN true THEN 0 END, 99 IGNORE NULLS)` was refused, and then gave 99 where DuckDB gives NULL.
The refusal of that 0 knew only casts, sums and differences. So an offset of `1 * 0` was wrong before the fix too, and so was `NTH_VALUE(x, -1 * 1)`. Both refusals now work
their constant out too, as `test_a_computed_offset_or_place_*` shows.
A tester who did not write it compared 34 such constants with DuckDB. A subquery, or one with `current_date` in it, still got past both refusals, and was wrong.
