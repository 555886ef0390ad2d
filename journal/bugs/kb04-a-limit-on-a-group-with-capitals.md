# KB04: a limit on a group with capitals limited nobody

**Found by.** A model tester of the clients and connectors.

**How it showed.** `ALTER USER Contractors SET max_queries = 0` said `done`, and members of `Contractors` went on querying, with tokens or with a provider's sessions. In quotes, it shuts them out.

**Promise.** `max_queries = 0` refuses a whole group (docs/sharing.md).

**Cause.** The name is stored in lower case. `setting` in crates/write/src/access/caller.rs allows for that in a user's name, and not in a group's.

**Fix.** With [the grants that did nothing](grants-that-did-nothing.md).

**Test.** `KB04` in tests/defects/test_connectors.py.
