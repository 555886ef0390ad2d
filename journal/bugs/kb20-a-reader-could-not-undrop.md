# KB20: a reader could drop their own table, and not bring it back

**Found by.** A model tester of the clients and connectors.

**How it showed.** A reader with `CREATE` on a schema made a table there and dropped it. `UNDROP` said that no dropped table of theirs is kept. A `RESTORE` across their own replacement fails too. A loader can undrop.

**Promise.** `RESTORE` and `UNDROP` take the right to `DROP TABLE` (docs/versions.md).

**Cause.** crates/write/src/access/right.rs records an owner only for a loader, and only owners and admins see a dropped table.

**Fix.** With [the reader's `UNDROP`](a-reader-could-not-undrop.md).

**Test.** `KB20` in tests/defects/test_connectors.py.
