# A key that is computed from a correlated value failed

**How it showed.** `ORDER BY COALESCE((SELECT ..), -1)` failed with a duplicate name. So did the order of a window.

**Found by.** The engineer who tried to break the second round of fixes to SQL.

**Cause.** The value and the key are each computed in a step ahead, and both were numbered from 0.

**Fix.** Numbering goes on from the columns that are there.

**Test.** `test_a_key_may_be_computed_from_a_correlated_value` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A second tester selected and ordered by the same `COALESCE` of a correlated value, and got DuckDB's rows.
