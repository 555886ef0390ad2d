# KB02: after an undo, `sync` said that a table with missing rows was in step

**Found by.** A model tester of the clients and connectors.

**How it showed.** `sync --primary-key --follow-deletions` loaded two appends to a Delta table, and followed an `OPTIMIZE`. An undo of the second load took its rows out. Every later `sync` said "in step", and the rows stayed away.

**Promise.** An undo changes the record of files with the rows, and `sync` leaves the table equal to a version of its source (docs/keys.md).

**Cause.** A load that follows by key replaces the whole record, so the undone load's files are no longer in it. `without` in crates/write/src/correct/files.rs forgets only those, and the new files still vouch for the rows.

**Fix.** Open.

**Test.** `KB02` in tests/defects/test_connectors.py.
