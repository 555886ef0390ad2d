# A rollback dropped another's table, and a cancel left a change behind

**How it showed.** After `CREATE TABLE IF NOT EXISTS`, a ROLLBACK dropped the table that another client had just made, in 8 races of 40. A batch that was
cancelled kept one INSERT from its middle in 2% of tries, and its CREATE TABLE AS or view in 40%, with a plain error.

**Found by.** A tester of the catalog's fixes, and one of the clients.

**Cause.** [A transaction](a-batch-that-failed-half-way.md) took the table of that name for its own whenever the statement succeeded, and noted none that
failed. And it looked for a load's receipt while the commit was still under way.

**Fix.** A table is its own only if the statement says that it made it. Tables with rows, and views, are noted before they are made. A load that is not found
is withdrawn: the coordinator refuses its id, and commits an empty entry, after which no earlier offer can land. A plain CREATE TABLE that is cancelled in its
commit may still leave its empty table.

**Test.** `test_a_rollback_drops_no_table_that_somebody_else_has_made` and `test_a_batch_that_is_cancelled_*` in tests/defects/test_lake.py, and
`a_load_that_has_been_withdrawn_*` in the catalog.

**Cost.** One more entry for each change that is cancelled.

**Who tried to break it.** A tester who did not write it ran 688 batches of five changes through two coordinators, on both catalogs, and cancelled 580 at random
moments. Each was wholly in or out. But a ROLLBACK after `CREATE VIEW IF NOT EXISTS` dropped another client's equal view, in 45 races of 300.

That view, and the empty table, [are mended](b03-whose-table-or-view.md).
