# An empty `executemany` ran its change once

CA33. Found by a model tester of the clients.

**How it showed.** Over Flight SQL, a change with no `$1` ran once for a table of no rows, and once for one of three.

**Cause.** The upload of such a statement was not read.

**Fix.** It always is. Columns with no row run nothing, and several rows are refused. An upload with no columns runs once, since that is what a driver sends when nothing is bound.

**Test.** `tests/defects/test_unmeant_changes.py`.

**Cost.** Nothing on a hot path.
