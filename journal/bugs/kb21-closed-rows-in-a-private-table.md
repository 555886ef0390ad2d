# KB21: an admin's copy gave closed rows a reader, through that reader's private table

**Found by.** A model tester of the clients and connectors.

**How it showed.** `INSERT INTO "private:ada".t SELECT * FROM closed` succeeded, and so did `CREATE TABLE .. AS`. Ada then read the rows. With an open table as its target, the first is refused, and the second closes it.

**Promise.** No statement gives closed rows a new reader, and only one's own private tables are exempt (docs/sharing.md).

**Cause.** `readers_of` in crates/catalog/src/access.rs gives a private table no reader, whoever writes it. The checks for new readers go by that.

**Fix.** With [the check of copies](../no-new-readers.md).

**Test.** `KB21` in tests/defects/test_connectors.py.
