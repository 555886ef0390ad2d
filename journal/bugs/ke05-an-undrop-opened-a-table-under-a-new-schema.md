# KE05: an undrop opened a table whose name had come to lie in a new schema

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** With the tables of `public` closed, its table `eu.sales` was dropped and the schema `eu` was made. `UNDROP TABLE` then gave the rows to everybody. In the last release the new schema was closed too.

**Promise.** No copy, renaming or restore gives rows another reader (docs/sharing.md).

**Cause.** `require_nothing_opened` in crates/catalog/src/exposure.rs compares the name with itself, under the grants of the present.

**Fix.** Open.

**Test.** `KE05` in tests/defects/test_dotted_names.py.
