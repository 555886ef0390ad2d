# KJ06: a view stopped working when an unrelated table was dropped

**Found by.** A model tester of the fix of JU10.

**How it showed.** A view has a column `"Number"`, and another view selects it as `number`. That works while any table of the cluster has a column with capitals. Once the last such table is dropped, the second view fails with `bad_sql`. Before that fix it could not be made.

**Promise.** An expression finds the one column that differs only by capitals (docs/sql.md).

**Cause.** `may_help` in crates/sql/src/retries.rs looks for capitals in the columns of all stored tables, and not in views or in the statement.

**Test.** `KJ06` in tests/defects/test_capitals_and_totals.py.

**Fix.** The fix of JU10 is undone, so such a name is refused again.
