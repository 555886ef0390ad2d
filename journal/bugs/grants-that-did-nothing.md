# Grants and revokes said done, and did nothing

**Found by.** A model tester of the clients.

**How it showed.** `REVOKE ALL ON SCHEMA` closed nothing (JC16), nor did a `REVOKE` on deleted keys (JC07). `GRANT CREATE ON SCHEMA public` gave nothing. A limit on a group with capitals, written without quotes, held for nobody (KB04).

**Cause.** Each was stored where nothing reads it.

**Fix.** The first three are refused with what to write, the first only if somebody named would go on reading by a grant. The limit holds for the group, as it did for a user.

**Test.** `JC16` and `JC07` in tests/defects/test_clients_and_rights.py, and tests/defects/test_no_new_readers.py.

**Cost.** None.
