# KA04: a drop ignored its id

**Found by.** A model tester of the core, from an earlier tester's lead.

**How it showed.** `DROP TABLE` was sent again under its `statement_id`, and dropped a new table of that name, with an acknowledged row. `TRUNCATE` counted once.

**Promise.** A change that is sent again under its id counts once. The manual says so of "a change of rows", but tells whoever has lost the reply to any statement to send it again under an id, and a drop takes the id with no word.

**Cause.** `Run::change` passes the identity on only for changes of rows and for `RESTORE` and `UNDROP`.

**Test.** tests/defects/test_overtaken_sources.py, `KA04`.

**Open.**
