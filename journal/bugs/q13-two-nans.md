# Q13: there were two NaNs and two zeros

**How it showed.** The exact-only path gave two groups of NaN, and a list missed -0 and a computed NaN.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Keys of sorts and joins were made comparable, but not those of groupings, nor the items of lists.

**Fix.** They are now, and the fields of tuples too.

**Test.** `test_Q13` in `tests/defects/test_sql.py`, and `test_numbers_are_duckdbs` in `test_types.py`.

**Cost.** One more pass over a key that is a float.

**Who tried to break it.** A second engineer, who did not write it,
tried both NaNs and zeros in DISTINCT, INTERSECT, EXCEPT, IN, NOT IN, ROLLUP and a recursive UNION. All were DuckDB's.
