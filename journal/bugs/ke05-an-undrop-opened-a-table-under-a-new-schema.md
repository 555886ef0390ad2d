# KE05: an undrop opened a table whose name had come to lie in a new schema

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** With the tables of `public` closed, its table `eu.sales` was dropped and the schema `eu` was made. `UNDROP TABLE` then gave the rows to everybody. In the last release the new schema was closed too.

**Promise.** No copy, renaming or restore gives rows another reader (docs/sharing.md).

**Cause.** `require_nothing_opened` in crates/catalog/src/exposure.rs compares the name with itself, under the grants of the present.

**Fix.** Before a schema is created or restored, each such dropped table's name is given the readers that it has as its own, if the schema's would be more (`keeping_dropped_out_of`).

**Cost.** A new table of that very name starts with those readers too.

**Test.** `KE05` in tests/defects/test_dotted_names.py.
