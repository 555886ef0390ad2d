# A CASE that draws lots was taken to have no NULL

**How it showed.** `CASE WHEN random() < 0.5 THEN NULL ELSE 7 END` failed in about every other run, with "declared as non-nullable but contains null values".

**Found by.** An engineer who was trying to break the fix of subqueries that draw lots.

**Cause.** DataFusion works out a test that names no column once, to learn whether its branch can be taken.

**Fix.** Such a `CASE` is put under a function that may always give NULL (`plan/dialect/adapt.rs`).

**Test.** `test_a_case_that_draws_lots_*` in `tests/defects/test_functions.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, compared seven such queries with DuckDB and the build before: as a key, a filter, under and over a sum, and with a branch that is never taken. All agreed.
