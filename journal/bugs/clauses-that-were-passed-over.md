# Clauses that were passed over

JC22, JC23 and JC13, with their leads. Found by a model tester of the clients.

**How it showed.** `DROP TEMPORARY TABLE IF EXISTS t` dropped the shared table. `SHOW TABLES FROM s` listed every table. `"$user"` in a `search_path` was skipped, so a `DELETE` emptied a
namesake in `public`. `t WITH (VERSION = 5)` read the present, `DROP SCHEMA elsewhere.s` dropped `s`, and a view outlived a `CASCADE`. `DISCARD ALL` ran in a transaction, and
uncovered a shared table for good. A Bind after a failed Parse ran the statement before it.

**Cause.** The parser reads many dialects. Changes of rows were accepted only if they read the same when spelled again from the parts that are understood. The other statements, and
DataFusion's own planner, matched the fields that they knew and passed over the rest with `..`.

**Fix.** `DROP`, `SHOW`, `EXPLAIN`, `DESCRIBE`, `TRUNCATE` and `CREATE SCHEMA` are taken apart with no `..`, and so are a query's `Query`, `Select`, tables and aliases
(`sql/src/unheeded.rs`). `CREATE PROJECTION` gets the check of `CREATE TABLE`. The changes of rows and `CREATE TABLE` keep their comparison of spellings, which refuses a new field
unasked. `DROP TEMPORARY TABLE` and `"$user"` are obeyed. `CASCADE` and `RESTRICT` are accepted unless a view reads the table. A stored view keeps its meaning.

**Test.** `tests/defects/test_clauses.py`, and `JC22`, `JC23` and `JC13` in `test_clients_and_rights.py`.

**Cost.** `FOR UPDATE`, which locked nothing, is refused. So is dbt's `seed --full-refresh` while a view reads the seed.
