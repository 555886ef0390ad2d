# A table was not found by the name that made it

**How it showed.** `CREATE TABLE Été` makes `été`. `SELECT * FROM Été` was then refused, with the advice to write `été`. So it was with a column or a view.

**Found by.** A tester of loads and names.

**Cause.** A definition folds a name that has no quotes in Unicode. DataFusion leaves the capitals outside ASCII as they are.

**Fix.** A query that has such names, and cannot be planned, is planned again with all of them folded (`sql/capitals.rs`). So no query or stored view that had an answer has another.
The name that is checked is still [the one that is used](s08-kelvin-sign.md).

**Test.** `test_capitals_outside_ascii_*` in `tests/defects/test_names.py`, and `test_a_table_is_found_by_the_unquoted_name_*` in `tests/defects/test_remnants.py`.

**Cost.** Such a query is planned twice. One that needs both readings, for a column that a file called `Âge` in the table `été`, needs quotes. Where both `"Été"` and `été` exist, a query's `Été` is the first, as it was.

**Who tried to break it.** A second engineer, who did not write it, ran some 25 statements with such names. A reader reached a revoked table by none of seven queries. After `CREATE
TABLE Ö AS SELECT id AS Ä ..`, `SELECT Ä FROM Ö` is refused, with the advice to write `ö`.
