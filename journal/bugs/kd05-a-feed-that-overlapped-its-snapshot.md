# KD05: a feed that overlapped its snapshot was refused

**Found by.** A model tester of the fixes for taking changes back.

**How it showed.** A keyed table was filled by `INSERT`. The first `sync --upsert` was refused, because one of its changes equalled a stored row. The last release loads it.

**Promise.** Each row of an upsert replaces the row that has its key (docs/keys.md).

**Cause.** Since the fix of KB19, `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs refuses on one matching row. It also guards upserts, which cannot double a row.

**Fix.** No search is made for an upsert, unless [another table had the name before](kg05-sync-took-back-the-corrections-of-a-copy.md).

**Test.** `KD05` in tests/defects/test_taken_back_again.py.
