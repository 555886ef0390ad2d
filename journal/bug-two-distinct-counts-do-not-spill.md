# Two counts of distinct values do not spill

**How it showed.** `SELECT COUNT(DISTINCT s), COUNT(DISTINCT h)` of 1.5 million rows ends with `out_of_memory` at `--exact-memory=32`, with estimates or without.
The count of `s` alone takes under a second. `255d56e` does the same.

**Found by.** A tester of SQL.

**Cause.** The error names an aggregate with no groups, which holds its sets of values whole.

**Fix.** None has been tried. It is open.

**Test.** `test_two_counts_of_distinct_values_*` in tests/defects/test_remnants.py is expected to fail.
