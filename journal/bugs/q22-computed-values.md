# Q22: VALUES could not be computed

**How it showed.** `INSERT .. VALUES (now())` failed, and a CASE there was an internal error.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The cells changed their types as they were adapted, and the step's schema did not.

**Fix.** The step is built again from its adapted cells.

**Test.** `test_Q22` in `tests/defects/test_sql.py`, and `test_values_have_the_types_of_their_columns_or_of_all_their_cells` in
`test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it,
put subqueries, functions and divisions in the VALUES of a SELECT. All were DuckDB's.
