# KB11: a transaction committed a table into a schema that had gone

**Found by.** A model tester of the clients and connectors.

**How it showed.** One connection began and created `s.t`, another dropped the empty schema `s`, and the first committed. `s.t` was then not found, and `CREATE SCHEMA s` was refused. The rows are in `public`, as `"s.t"`.

**Promise.** Every later query sees an acknowledged change, or its transaction fails (docs/clients.md).

**Cause.** A draft's commit (crates/write/src/transaction/draft.rs) does not require that its new tables' schemas still exist.

**Fix.** Open.

**Test.** `KB11` in tests/defects/test_connectors.py.
