# KB12: a first load into `public.t` was not found as `public.t`

**Found by.** A model tester of the clients and connectors.

**How it showed.** `ballpark load public.sales` exited 0, and `SELECT * FROM public.sales` said that there is no such table. `eu.sales` works.

**Promise.** Every query that is sent after an acknowledgment includes the load.

**Cause.** The name is stored with its `public.`. `require_no_namesake` in crates/write/src/load/request.rs refuses it only if `sales` exists or is closed.

**Fix.** With [the one reading of a table's name](a-name-meant-two-tables.md).

**Test.** `KB12` in tests/defects/test_connectors.py.
