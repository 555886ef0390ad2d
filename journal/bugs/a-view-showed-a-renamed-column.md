# A view showed a hidden column that was given one of its names

**Found by.** A model tester of the clients.

**How it showed.** Two renamings, or a `RESTORE`, put a hidden column under a name that a view shared (JC10).

**Cause.** A view knew its columns only by their names.

**Fix.** Before a table's columns first change, each view of it records their ids. A view that uses a name whose id has changed shares nothing until it is replaced. Stored views are covered, since nothing is recorded when a view is made.

**Test.** `JC10` in tests/defects/test_clients_and_rights.py, and the test of a view in tests/defects/test_no_new_readers.py.

**Cost.** One entry for each view at a table's first such change. A column that is dropped and added again stops the sharing too.
