# New columns stayed without their rows (W63, FD12, LC03)

**How it showed.** A `--merge-schema` load that failed at its last step, as on a misspelt `--replace-where`, left its columns. One that lost a race and was run again left its staging table.

**Found by.** The documents admitted it, and a model tester of files and clients showed it with no fault.

**Cause.** The columns were one commit, and the rows another. A second run that had no column to add went in whole, and did not look for parts.

**Fix.** One correction widens the old segments, deletes what is replaced, and publishes the staged rows. No snapshot then has the old rows in the new columns, so an undo widens them itself. A whole load with that flag drops spare parts.

**Test.** `test_W63_FD12_*`, `test_LC03_*` and the guard `test_a_load_that_added_columns_can_be_undone` in tests/defects/test_later_loads.py.

**Cost.** The undo of a load that added columns rewrites the table.
