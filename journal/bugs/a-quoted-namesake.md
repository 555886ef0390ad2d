# A load made a second table of a name that was quoted as SQL needs it

**How it showed.** Beside the table `Mixed`, a load into `"Mixed"` or `"public"."Mixed"` succeeded, and made a table with the quotes in its name.

**Found by.** A tester of the fix for names that SQL takes for another.

**Cause.** That folded the case inside quotes too, and knew only a bare `public.`.

**Fix.** The name is also parsed as SQL, and the load is refused if that gives another table.

**Test.** `test_a_load_makes_no_second_table_of_a_name_that_is_quoted_*` in tests/defects/test_writes.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it loaded under 23 names, with quotes, blanks, comments and schemas. Those that a query reads as another table were
refused, and names such as `a-b`, `a.b` and `select` still load. `"Mixed";` makes a table of its own.

A second engineer, who did not write it, loaded under 21 more names. One got through: in backticks a name made a second table, though a query reads it as the first.
