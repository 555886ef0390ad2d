# KB08: `DROP SCHEMA` ignored the database in its name

**Found by.** A model tester of the clients and connectors.

**How it showed.** `DROP SCHEMA staging.marts CASCADE` dropped `marts` and its tables. `DROP TABLE staging.marts.lanes` is refused.

**Promise.** A cluster is one database, called `ballpark` (docs/schemas.md), and confirmed data is not lost.

**Cause.** `name_of` in crates/plan/src/statements/schemas.rs does not check what comes before the last part.

**Fix.** With [the clauses that were passed over](clauses-that-were-passed-over.md).

**Test.** `KB08` in tests/defects/test_connectors.py.
