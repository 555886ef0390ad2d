# A computed constant is refused as NULL, though it is not (open)

**How it showed.** `LAG(x, CASE 'year' WHEN 'year' THEN 12 ELSE 1 END)` is refused with "an offset cannot be NULL", and `STRING_AGG(s, COALESCE(NULL, ','))` likewise. Both equalled DuckDB at `490106c`.
`LAG(x, 0, 9 RESPECT NULLS)` is refused as if it ignored NULLs.

**Found by.** A tester of [the fix that caused it](bug-a-cast-hid-a-constant.md).

**Cause.** `may_be_null` in `dialect/refusals.rs` judges a constant by its shape, before it has been worked out.

**What is left.** All of it, for want of time. The constant should be evaluated first. The fix stays, since without it those that are NULL get wrong answers.

**Test.** `test_a_computed_constant_that_is_not_null_is_not_refused_as_one` in `tests/defects/test_types.py` is expected to fail.
