# KB15: `GRANT CREATE ON SCHEMA public` gave nothing

**Found by.** A model tester of the clients and connectors.

**How it showed.** It succeeded, and the reader was still refused a `CREATE TABLE` there. On another schema it works.

**Promise.** Whoever has `CREATE` on a schema may create tables there (docs/schemas.md).

**Cause.** Not traced. The grant is accepted in crates/write/src/access/statements.rs, and the creation then asks for the loader's role.

**Fix.** With [the grants that did nothing](grants-that-did-nothing.md).

**Test.** `KB15` in tests/defects/test_connectors.py.
