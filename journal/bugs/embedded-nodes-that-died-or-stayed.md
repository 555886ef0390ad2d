# The embedded cluster's nodes stayed dead, or stayed alive

CA38, CA39. Found by a model tester of the clients.

**How it showed.** After its worker was killed, Python's queries waited for good. If its folder was deleted, its nodes ran for good.

**Cause.** Only a holder's start started nodes, and its end found them by the folder's files.

**Fix.** A holder looks once a second, and starts a node that died without being asked to stop. If the folder is gone at its end, it kills the processes that still have the deleted locks open.

**Test.** `tests/defects/test_embedded_nodes.py`.

**Cost.** A holder wakes once a second.
