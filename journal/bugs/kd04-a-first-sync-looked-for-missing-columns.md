# KD04: a first sync looked for its rows by columns that the table lacks

**Found by.** A model tester of the fixes for taking changes back.

**How it showed.** The first `sync` into a table from `CREATE TABLE` failed with "there is no column", for Debezium records, for an operation column, and for `--merge-schema` with a new column. So did the sync that should fill a feed's table again after a `TRUNCATE`. The last release loads them all.

**Promise.** `sync` takes the options of `load` (docs/keys.md).

**Cause.** `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs compares every column of the files. Since the fix of KB06, an error of that query fails the command.

**Fix.** No search is made for an upsert, and one that names a column which the table lacks finds nothing.

**Test.** `KD04` in tests/defects/test_taken_back_again.py.
