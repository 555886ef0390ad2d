# A table is not found by the name that made it

**How it shows.** `CREATE TABLE Été` makes `été`. `SELECT * FROM Été` is then refused, with the advice to write `été`.

**Found by.** A tester of loads and names.

**Cause.** A definition folds a name that has no quotes in Unicode. A query leaves the capitals outside ASCII as they are.

**Still open.** No fix was tried. Names decide access too, so one must keep to [S08](bug-s08-kelvin-sign.md).

**Test.** `test_a_table_is_found_by_the_unquoted_name_*` in `tests/defects/test_remnants.py` is expected to fail.
