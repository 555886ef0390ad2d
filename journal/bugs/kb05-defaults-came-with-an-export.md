# KB05: a table took its defaults from an export's metadata

**Found by.** A model tester of the clients and connectors.

**How it showed.** A table with `DEFAULT 5` was exported, read by PyArrow, and loaded from Python as a new table. An `INSERT` that left the column out stored 5. `DESCRIBE` shows no default. `ballpark load` of the same file gives NULL.

**Promise.** A load stores what its rows say, or tells the difference (docs/loading.md).

**Cause.** An export keeps `ballpark.default` in a column's metadata, and `stored_schema` in crates/storage/src/schema.rs keeps it from a client's Arrow schema.

**Fix.** A load drops the defaults from a client's columns, unless they are a backup's.

**Test.** `KB05` in tests/defects/test_connectors.py.
