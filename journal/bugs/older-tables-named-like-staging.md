# An older table named like a staging table was still left out of backups

**How it showed.** A table that an earlier release had let be named `pallets (loading bay)` was silently missing from the backups of the upgraded cluster.

**Found by.** A tester of the operator's tools.

**Cause.** A backup left out every name that ends in `(loading ...)`.

**Fix.** It leaves out only those with a key such as `ballpark load` gives. A restore adds ` restored` to the name of the others, and keeps their readers.

**Test.** `test_a_table_that_an_earlier_release_let_be_named_*` in tests/defects/test_operations.py.

**Cost.** A view of such a table must be made again by hand after a restore, which warns of it.

**Who tried to break it.** A tester who did not write it made two such tables with the earlier release, upgraded, and backed up. Both were restored with their
rows.
