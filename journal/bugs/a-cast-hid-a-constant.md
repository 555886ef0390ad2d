# A cast hid a constant that is refused

**How it showed.** `LAG(x, NULL::INT)`, `NTH_VALUE(x, '-1'::INT)` and `STRING_AGG(x, NULL::TEXT)` had values where DuckDB has NULL. A driver's parameter has
such a cast.

**Found by.** The engineer who tried to break the second round of fixes to SQL.

**Cause.** The refusals looked only for a bare constant.

**Fix.** They look through casts, also for SUBSTR and `split_part`.

**Test.** `test_a_cast_hides_no_constant_that_is_refused` in `tests/defects/test_types.py`.

**Cost.** Those refusals.

**Who tried to break it.** A second tester found that a computed constant still passes: `LAG(x, NULL + 1)`, `NTH_VALUE(x, -(1))` and `STRING_AGG` by
`NULLIF('a', 'a')` differed from DuckDB. Plain casts were refused or right.

After that attempt: that computed constants, and a LAG by 0 with a default under IGNORE NULLS, still passed. They are refused too.
A third tester found that this also [refuses computed constants that are not NULL](a-constant-taken-for-null.md), which had been right.

That is mended. A fourth saw `NTH_VALUE(x, -(1))` no longer differ from DuckDB, but `-1 * 1`, `-abs(1)` and a `CASE` that gives -1 still did. [Those are refused now](a-constant-taken-for-null.md).
