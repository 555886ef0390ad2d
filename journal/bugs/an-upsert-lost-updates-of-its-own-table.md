# KA01: an upsert that read its own table lost updates

**Found by.** A model tester of the core, by reading the code.

**How it showed.** Four writers ran `INSERT INTO t SELECT id, n + 1 FROM t .. ON CONFLICT (id) DO UPDATE SET n = excluded.n`. All 40 statements were acknowledged, and `n` was 11. The same change as a `MERGE` gave 40.

**Promise.** `MERGE` and `ON CONFLICT` lose no update, and a writer that is overtaken on its own rows does its work again.

**Cause.** `Run::change`, in `query/coordinator/write`, runs the `SELECT` once. An overtaken `KeyedWrite` decides again, but with the rows that were proposed at first.

**Test.** tests/defects/test_overtaken_sources.py, `KA01`.

**Open.**
