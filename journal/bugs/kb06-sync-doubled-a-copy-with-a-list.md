# KB06: `sync` doubled a copy that had a column of JSON

**Found by.** A model tester of the clients and connectors.

**How it showed.** A synced table was rewritten by `CREATE OR REPLACE TABLE t AS SELECT * FROM t`. The next `sync` loaded every file again and exited 0, if the files had a list. With texts, numbers, booleans or instants it refuses.

**Promise.** `sync` loads each file once, and a copy needs one `load --replace` first (docs/loading.md).

**Cause.** `sample_conditions` in crates/lake/src/probes.rs compares every column, JSON too, which SQL refuses. `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs takes any such error for "no such row".

**Fix.** JSON is compared as its text, and bytes are left out. Refusing the `sync` after any failed search was tried, and stopped sound ones (KD04).

**Test.** `KB06` in tests/defects/test_connectors.py.
