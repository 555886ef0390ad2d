# KA01: an upsert that read its own table lost updates

**Found by.** A model tester of the core, by reading the code.

**How it showed.** Four writers ran `INSERT INTO t SELECT id, n + 1 FROM t .. ON CONFLICT (id) DO UPDATE SET n = excluded.n`. All 40 statements were acknowledged, and `n` was 11. The same change as a `MERGE` gave 40.

**Promise.** `MERGE` and `ON CONFLICT` lose no update, and a writer that is overtaken on its own rows does its work again.

**Cause.** `Run::change`, in `query/coordinator/write`, runs the `SELECT` once. An overtaken `KeyedWrite` decides again, but with the rows that were proposed at first.

**Test.** tests/defects/test_overtaken_sources.py, `KA01`, and the same in test_one_commit.py.

**Fix.** Such a statement first finds its keys' rows in the table that it read. If any has come, changed or gone since, it is planned and run again under the same claim, as a `MERGE` is.
At the end of a PostgreSQL batch whose client has its count already, it fails with `overtaken`.

**Cost.** An overtaken one runs its `SELECT` again. Upserts that do not read their own table are as before.
