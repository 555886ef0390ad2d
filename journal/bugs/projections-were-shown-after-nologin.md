# SHOW PROJECTIONS answered after NOLOGIN

**Found by.** A model tester of the clients.

**How it showed.** Somebody who was shut out still saw the projections of their tables (JC12).

**Cause.** That statement is answered before the planning that has the check.

**Fix.** It makes the same check.

**Test.** `JC12` in tests/defects/test_clients_and_rights.py.

**Cost.** None.
