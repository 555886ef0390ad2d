# A renaming opened a table that its schema closed, and a REVOKE stopped dbt

**Found by.** A model tester of the clients.

**How it showed.** A loader renamed such a table to an open name (JC06). After a `REVOKE` on a model, its renaming to `NAME__dbt_backup` was refused for good (JC18).

**Cause.** The check saw only a name's own grants, and only when the statement was planned. A renaming leaves grants on the new name, which no later `REVOKE` on the old one reaches.

**Fix.** The catalog's rules compare who reads the table before and after. A name that begins with the old one is narrowed first. See [the decision](../no-new-readers.md).

**Test.** `JC06` and `JC18` in tests/defects/test_clients_and_rights.py, and dbt's test in tests/defects/test_no_new_readers.py.

**Cost.** None.
