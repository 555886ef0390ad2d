# More texts lost a part of their time

**How it showed.** An offset was dropped in `date_diff` and in a later turn of a recursive CTE, and was obeyed in the default of a LAG over a plain timestamp.
`VALUES ('2026-01-02 10:00:00'), (DATE ..)` lost its hours.

**Found by.** The engineer who tried to break the second round of fixes to SQL.

**Cause.** [The earlier fix](an-offset-was-dropped-beside-a-timestamp.md) did not reach casts that DataFusion or `date_trunc` adds. VALUES refused a first
text only beside a number.

**Fix.** All are refused, as the other places are.

**Test.** `test_no_part_of_a_time_is_dropped_from_a_text` in `tests/defects/test_types.py`.

**Cost.** Those refusals.

**Who tried to break it.** A second tester ran 13 recursive queries over times, and texts in VALUES, `date_diff` and the default of `LAG`. The answers were
DuckDB's.
