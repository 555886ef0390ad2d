# KB01: a default in the old row made a feed pass over a deletion

**Found by.** A model tester of the clients and connectors.

**How it showed.** Debezium's records with no schema came from a PostgreSQL source that logs only the key of an old row. One transaction inserted a row and deleted it. The deletion had a `NOT NULL` column's default as its placeholder. The load exited 0, and the row stayed for good, with `--version-column source.lsn` too. In two transactions, it goes.

**Promise.** A feed leaves the table equal to its source, or is refused (docs/keys.md).

**Cause.** With no schema the default is unknown, so `is_another_row` in crates/lake/src/read/debezium/mod.rs takes it for a value of another row. `spare_taken_keys` then drops the deletion. `told` allows for such defaults, and this does not.

**Fix.** Open.

**Test.** `KB01` in tests/defects/test_connectors.py.
