# asyncpg and Flight SQL were refused a parameter in `RESTORE`

**Found by.** A model tester of the clients.

**Cause.** They ask for the parameters' types first, and the parser knows no `RESTORE`.

**Fix.** Its one value is described as a query of its own.

**Test.** `test_asyncpg_restores_*` in tests/defects/test_left_open.py.
