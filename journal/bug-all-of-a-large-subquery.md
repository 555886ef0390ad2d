# `> ALL` of a large subquery takes very long

**How it showed.** `v > ALL (SELECT ..)` of 300,000 rows by 280,000 had no end in 40 s.

**Found by.** An engineer who tried to break the fixes of runaway queries.

**Cause.** It seems to compare every pair, where the subquery's largest value and whether it has a NULL would do.

**Fix.** None has been tried. It is open.

**Test.** `test_a_comparison_with_all_*` in tests/defects/test_remnants.py is expected to fail.
