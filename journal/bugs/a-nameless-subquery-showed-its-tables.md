# A subquery with no name showed its tables, and its columns were taken for aliases

**How it showed.** In `pay > (SELECT AVG(pay) FROM (SELECT * FROM emp ..) WHERE dept = emp.dept)`, `emp.dept` was the inner row's. Over such a subquery, `SELECT cents // 1000 AS cents .. HAVING SUM(cents) > 5000`
summed the alias, and QUALIFY and ORDER BY took the wrong one too.

**Found by.** A tester of the exact answers.

**Cause.** DataFusion leaves such a subquery's columns with the tables that they had inside it. Those that are computed have none, and it takes a column of no table for any alias that is spelled alike.

**Fix.** Every such subquery is given a name before planning (`sql/scopes.rs`). A name in a HAVING that is neither a key nor aggregated is an alias first, as in DuckDB, which had been refused over a named table.

**Test.** `test_a_subquery_with_no_name_hides_its_tables`, `test_a_column_of_a_subquery_with_no_name_*` and `test_a_name_in_a_having_*` in `tests/defects/test_names.py`.

**Cost.** A query or a stored view that names such an inner table from outside is refused, as DuckDB and PostgreSQL refuse it. Of two columns with one name, the second gets a suffix, as under any name.

**What was left.** `SUM(w) AS w .. ORDER BY MAX(w)` failed. [That is mended](an-order-by-aggregated-an-alias.md).

**Who tried to break it.** A tester who did not write it compared some 1,600 random queries with clashing names, and 200 written ones, with DuckDB and with the build before.
TPC-H and TPC-DS too. No answer had become wrong. But an aggregate in `ORDER BY` of what is both a column and an alias, as in `SUM(w) AS w .. ORDER BY MAX(w)`, now fails over
such a subquery as it does over a named one.
