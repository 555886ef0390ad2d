# A table named like a catalog was taken for an empty one

**How it showed.** Over PostgreSQL, `SELECT COUNT(*) FROM pg_logs WHERE db = current_database()` gave 0 for a user's table that had such a row.

**Found by.** A tester of the clients.

**Cause.** A query that calls one of PostgreSQL's own functions is answered from `pg_catalog`, where any unknown name that begins with `pg_` is an empty catalog.

**Fix.** It is refused if the name is a table's, as it is for any other table.

**Test.** `test_a_table_that_is_named_like_a_catalog_*` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried such tables with a schema, in quotes and in capitals. None was taken for empty. While a user's table has the name of a catalog that is not there, such as `pg_description`, a query of that catalog by its bare name is now refused.

The same tester found that `CREATE TABLE version (..)` was taken for a call of `version()`, and refused. A name after `TABLE` or `INTO` no longer is: `test_a_table_may_be_named_like_a_function`.

A second engineer, who did not write it, found that quotes, `IF NOT EXISTS` and a view hold. `public.version (..)`, `WITH version(a)` and `AS version(a)` were still refused.
Those are no longer taken for calls either, and the same test has them. A tester who did not write it tried the first two, and `version() AS version`, and all were answered.
