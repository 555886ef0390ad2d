# A grant on the schema public opened every later schema

**Found by.** A model tester of the clients.

**How it showed.** `GRANT .. ON ALL TABLES IN SCHEMA public` was copied into each new schema (JC01).

**Cause.** The grants of `public` were stored as those on all tables.

**Fix.** Before the first such statement, an entry gives `public` grants of its own. Earlier entries replay as they did.

**Test.** `JC01` in tests/defects/test_clients_and_rights.py, and tests/defects/test_rights_model.py.

**Cost.** A `REVOKE` on `public` no longer closes later schemas. A stored grant on `public` cannot be told from one on all tables, and stays that.
