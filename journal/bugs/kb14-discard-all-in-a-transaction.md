# KB14: `ROLLBACK` did not take `DISCARD ALL` back

**Found by.** A model tester of the clients and connectors.

**How it showed.** After `BEGIN; DISCARD ALL; ROLLBACK`, a temporary table was gone, and a `DELETE` that was meant for it emptied the shared table of its name.

**Promise.** What a client could roll back and Ballpark could not is refused in a transaction (docs/clients.md).

**Cause.** `Command::Discard` in crates/server/src/postgres/session.rs runs anywhere.

**Fix.** With [the clauses that were passed over](clauses-that-were-passed-over.md).

**Test.** `KB14` in tests/defects/test_connectors.py.
