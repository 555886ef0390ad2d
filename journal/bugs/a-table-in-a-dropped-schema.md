# A table came to lie in a schema that had been dropped

**Found by.** A model tester of the clients.

**How it showed.** A `COMMIT` or an `UNDROP` made `s.t` a table in `public`, which SQL did not find, and which barred the schema's return (KB11).

**Cause.** Only the planner asked whether the schema was there.

**Fix.** The catalog's rules ask too, of a transaction's new tables and views and of an undropped table.

**Test.** tests/defects/test_no_new_readers.py.

**Cost.** A plain load, or a `CREATE TABLE .. AS` that a `DROP SCHEMA` overtakes, still makes such a table in `public`.
