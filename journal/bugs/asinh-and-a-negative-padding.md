# ASINH of a FLOAT had seven digits, and a negative padding panicked

**How it showed.** `asinh` and `acosh` of a `FLOAT` differed from DuckDB in the eighth digit. `rpad(s, 3 - length(s), '*')` failed with `internal`.

**Found by.** A tester of the exact answers.

**Cause.** The two were missing from the functions that take doubles. DataFusion makes room for the sum of the lengths, and a negative one is huge there.

**Fix.** They are in that list, and a negative length counts as zero.

**Test.** `test_asinh_and_acosh_*` and `test_a_text_that_is_padded_*` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, compared both functions of floats, integers and decimals, and paddings with negative, tiny and NULL lengths, with
DuckDB. All agreed, but `asinh(1e308)` and `acosh(1e308)` were infinite, as before the fix.
