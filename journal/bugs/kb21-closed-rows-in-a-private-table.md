# KB21: an admin's copy gave closed rows a reader, through that reader's private table

**Found by.** A model tester of the clients and connectors.

**How it showed.** `INSERT INTO "private:ada".t SELECT * FROM closed` succeeded, and so did `CREATE TABLE .. AS`. Ada then read the rows. With an open table as its target, the first is refused, and the second closes it.

**Promise.** No statement gives closed rows a new reader, and only one's own private tables are exempt (docs/sharing.md).

**Cause.** Not traced. A private table has no grants (crates/catalog/src/access.rs), so it seems to count as having no reader, whoever writes it.

**Fix.** Open.

**Test.** `KB21` in tests/defects/test_connectors.py.
