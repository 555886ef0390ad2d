# KJ01: an alias was taken for a column with capitals

**Found by.** A model tester of the fix of JU10.

**How it showed.** Over a column `Amount`, `SELECT t.amount * 2 AS amount FROM t WHERE amount > 15` tests the doubled value, and has too many rows. A later item and a `GROUP BY` take the alias too. The other way round, `SELECT -amount AS "amount" .. ORDER BY amount` sorts by the column. All were refused before that fix, but `SELECT "Amount" * 2 AS amount .. WHERE amount > 15` was wrong already.

**Promise.** An expression finds the one column that differs only by capitals, and an alias works in the `WHERE` unless a column has its name (docs/sql.md).

**Cause.** crates/sql/src/lateral_aliases.rs writes an alias out once the planner has failed on its name, before retries.rs looks for a column with capitals. In a `GROUP BY` the planner takes the alias and never fails. `give_capitals` respells an `ORDER BY` even if a quoted alias has that name.

**Test.** `KJ01` in tests/defects/test_capitals_and_totals.py.

**Fix.** The fix of JU10 is undone, so such a name is refused again.
