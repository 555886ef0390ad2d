# A loader added rows to the staging table of an admin's load

**How it showed.** They were published with the file's. The table was one that a view filters by, which that loader could not add to, and the view then shared all of a closed table.

**Found by.** A tester of the operator's tools.

**Cause.** A staging table took rows like any other, and [the guard on a view's tables](loader-widens-a-view.md) went by its own name.

**Fix.** It takes rows only as the parts of a load, and is guarded as its table is.

**Test.** `test_a_staging_table_takes_no_rows_*` in tests/defects/test_sharing.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it tried nine ways to fill, rename to, drop or remake it as a loader, and each was refused. Long loads,
replacements and `sync` in parts still work, also from the commands of both earlier releases.
