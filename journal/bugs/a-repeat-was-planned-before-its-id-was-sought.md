# KA05: a statement that had taken effect failed when it was sent again

**Found by.** A model tester of the core, from an earlier tester's lead.

**How it showed.** Under its own `statement_id`, a `CREATE TABLE AS` failed with `table_exists`, and an `UPDATE` with `unknown_column` after a renaming. An `ON CONFLICT` whose source had gained a row failed with `matched_twice`, "so nothing was changed". All three had taken effect.

**Promise.** A change can be sent again under its id to learn its outcome, and one that fails has changed nothing.

**Cause.** A statement is planned, and the `SELECT` of an upsert is run, before its receipt is looked for.

**Test.** tests/defects/test_overtaken_sources.py, `KA05`.

**Open.**
