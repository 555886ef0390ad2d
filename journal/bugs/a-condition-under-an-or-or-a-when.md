# A condition did not guard the next under an OR, or in a CASE

**How it showed.** `WHERE y = 0 OR 100 // y > 30` and `SUM(CASE WHEN s <> 'x' AND s::INT > 3 THEN 1 END)` failed. DuckDB answers both.

**Found by.** A tester of [the guards of a WHERE](a-guard-did-not-guard.md).

**Cause.** Only the topmost AND of a filter or a join was asked in turn.

**Fix.** So is each AND and OR of any condition, also of a WHEN, a FILTER, a scan or a correction (`guards.rs`).

**Test.** `test_a_condition_guards_the_next_under_an_or_*` in `tests/defects/test_plans.py`.

**Cost.** Where a later part calls a function, casts or computes, the rows that are left to it are copied. It was not measured.

**Who tried to break it.** A second engineer, who did not write it, compared some 170 queries with DuckDB on both paths: conditions with NULLs in keys, grouping sets, windows, joins and
filters, and up to 22 levels deep. Three corrections were compared too, and conditions of up to 900 parts with the build before. None was wrong, newly refused or much slower.
