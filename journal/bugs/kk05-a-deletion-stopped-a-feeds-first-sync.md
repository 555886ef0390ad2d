# KK05: a deletion stopped a feed's first `sync`

**Found by.** A model tester of the fixes to rights, restores, `sync` and links.

**How it showed.** SQL had filled a keyed table. Its feed added one key and deleted another, by a record that had only the key. The first `sync --upsert` was refused with "has rows like those of these files". So was a Debezium feed of one deletion. The advice names `--replace`, which would leave only the feed's rows.

**Promise.** Only a table that has the source's rows needs a `load` first (docs/loading.md).

**Cause.** Since the fix of KG05 an upsert is searched for too. `conditions_of_first_rows` in crates/lake/src/probes.rs samples deletions as rows, and leaves out their NULLs, so it asks only whether the table has that key.

**Fix.** Only the records that store a row are compared, and the advice for an upsert does not name `--replace`.

**Test.** `KK05` in tests/defects/test_restores_syncs_and_links.py. Its control updates that key instead. It passes on 242eba6c.
