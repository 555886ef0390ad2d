# A copy committed after its user had lost the group that reads its source

**Found by.** A model tester of the clients.

**How it showed.** A transaction's copy of a closed table committed after the user had left the group (JC25).

**Cause.** The commit asked whether the grants had changed, and not whether they still reached the writer.

**Fix.** It asks that too, and whether a view that lent the rows still does.

**Test.** `JC25` in tests/defects/test_clients_and_rights.py.

**Cost.** None.
