# KG05: `sync --upsert` takes back the corrections of a keyed copy

**Found by.** A model tester of the fix of [KD05](kd05-a-feed-that-overlapped-its-snapshot.md).

**How it showed.** A table that a feed fills had one row updated and one deleted. It was replaced by a copy of itself, and given its key again. The next `sync --upsert` applied the old file again and exited 0. The update was gone, and the deleted row was back. Without the copy, both corrections stay. The last release does the same.

**Promise.** `sync` loads each file once, and a copy needs one `load --replace` first (docs/loading.md). That step would discard the corrections too, but on the operator's word.

**Cause.** `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs makes no search for an upsert, since it cannot double a row. It can still overwrite one. A search alone cannot tell this from the first sync of KD05, but the table's history shows that it replaced one that had these files.

**Fix.** The first `sync --upsert` into a table with no record of files makes [the same search](kb19-sync-doubled-a-table-that-was-cleaned-up.md), if another table had its name before it. A search for every upsert was tried first, and brought KD05 back.

**Cost.** A table that was made again under its name, and whose feed repeats one of its rows, needs one `load --upsert` first. A copy under a new name, or one whose original is no longer kept, cannot be told from a snapshot, so the whole feed is applied to it.

**Test.** `KG05` in tests/defects/test_core_under_strain.py.
