# A long load that an earlier release had begun starts again

**How it showed.** A long load was interrupted under `255d56e`. After the upgrade the same command began again, counted once, and left the first staging table with its rows, unmentioned.

**Found by.** A tester of operations.

**Cause.** The key of a staging table is made otherwise now, and the former key is tried only for the note of a load that has gone in.

**Fix.** A long load that finds no parts under its key looks under both former ones, and carries on there, or gives them up if they no longer fit.

**Test.** `test_W68_*` in tests/defects/test_later_loads.py.

**Cost.** Three more requests for a long load.
