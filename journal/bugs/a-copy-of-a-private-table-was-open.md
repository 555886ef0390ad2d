# Copies of private and of replaced tables were open

**Found by.** A model tester of the clients. A model that tried the product as a new user met it too, as JU02.

**How it showed.** An admin's copy of somebody's private table was open to all (JC09). So was one of a replaced table's version, and closed rows could be put into somebody's private table.

**Cause.** Every personal table was exempt as a source, and had no readers as a target. A version counted as its name's present table.

**Fix.** A personal table's audience is its owner, and only the writer's own are exempt. A dropped or replaced table has none, but for its owner's copies and those under its own name.

**Test.** `JC09` in tests/defects/test_clients_and_rights.py, and tests/defects/test_no_new_readers.py.

**Cost.** An admin's `INSERT` of such rows into another open table is refused.
