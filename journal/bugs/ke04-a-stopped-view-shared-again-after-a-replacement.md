# KE04: a view that had stopped sharing shared again once its table was replaced

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** A view's column `fee` was dropped from its closed table, and `amount` was renamed to `fee`, which stopped the view. After `CREATE OR REPLACE TABLE pay AS SELECT * FROM pay`, its readers got the amounts.

**Promise.** Such a view shares nothing until it is replaced (docs/sharing.md).

**Cause.** `column_ids_of` in crates/catalog/src/view.rs has the ids only for the table that the view was pinned to, and nothing records that the view had stopped.

**Fix.** With [what the first fixes of rights missed](what-the-first-fixes-of-rights-missed.md).

**Test.** `KE04` in tests/defects/test_renamed_and_restored.py.
