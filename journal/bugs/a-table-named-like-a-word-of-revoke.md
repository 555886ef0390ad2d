# A table called `table`, `view` or `from` could not be closed by that name

**How it showed.** `REVOKE SELECT ON "table" FROM PUBLIC` was refused as bad SQL.

**Found by.** A tester of operations.

**Cause.** The words of a grant lose their quotes before they are matched.

**Fix.** Where the usual reading fails, such a word is taken for a name.

**Test.** `test_a_table_may_be_closed_whose_name_*` in tests/defects/test_remnants.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it closed and opened tables called `table`, `view`, `from`, `to`, `all` and `tables`, alone, in lists, after `TABLE` and with their schema. Each took effect.
