# KG06: `ON CONFLICT` after a `SELECT` with no `FROM` was refused

**Found by.** A model tester of the core, whose load script wrote it.

**How it showed.** `INSERT INTO counts SELECT 2, 1 ON CONFLICT (id) DO NOTHING` fails with "Expected: end of statement, found: CONFLICT". With an alias on the last column it works.

**Promise.** An `INSERT` takes a query and `ON CONFLICT` (docs/keys.md).

**Cause.** The parser takes `ON` for the last column's alias.

**Fix.** The second grammar, which reads what PostgreSQL's refuses, takes no `ON` for an alias. It has no `E'..'` texts, so a statement with one still needs the alias. It costs nothing.

**Test.** `KG06` in tests/defects/test_core_under_strain.py and test_sound_requests.py.
