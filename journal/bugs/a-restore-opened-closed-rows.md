# A restore opened closed rows

**Found by.** A model tester of the operator's tools. Two others found JO05 too, as JP01.

**How it showed.** A restored table was open though it had been closed since the backup (JO05), had the readers of an earlier table of its name (JO04), was taken for the rest of another restore (JO06), or escaped a schema that the new cluster had closed (JO07). A closed schema came back open (JO19).

**Cause.** Each path chose between the backup's grants and the cluster's, where both must hold.

**Fix.** Each name is narrowed to what [both allow](../no-new-readers.md), and the load is checked again as it commits. A restore's note is named after the whole command.

**Test.** Those ids in tests/defects/test_kept_and_restored.py and tests/defects/test_stores_and_versions.py, tests/defects/test_no_new_readers.py, and tests/defects/test_rights_model.py.

**Cost.** A table that was given a reader after the backup comes back without them, and the command says so. One more request for each table. `PUT /v1/access/readers` has another body, and the catalog another kind of change.
