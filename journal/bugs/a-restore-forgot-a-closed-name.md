# A restore forgot the grants of names that no table bore

**How it showed.** `payroll` was closed to the default readers before its load. After a restore into a cluster that was closed by default, they could read it once it was loaded.

**Found by.** A tester of the operator's tools.

**Cause.** Such a cluster takes none of a backup's grants, lest they open something. It was only told to close the backup's tables and views.

**Fix.** It is told to close every name that the backup has closed. Older backups have those too.

**Test.** `test_a_name_that_was_closed_before_its_load_*` in tests/defects/test_operations.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it restored the grants of a table to come and of a dropped one, into an open cluster and two closed ones.
Nobody could read either who could not in the original.
