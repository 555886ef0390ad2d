# A RESTORE ended the queries of an open table

**Found by.** A model tester of the clients.

**How it showed.** If anything was closed to a reader, their query of a table that was restored or replaced failed as `forbidden` (JC11).

**Cause.** A table whose id was gone might have had any closed name.

**Fix.** Its timeline says which name it had last. The guess is left for a table of which nothing is kept.

**Test.** `JC11` in tests/defects/test_clients_and_rights.py.

**Cost.** None.
