# A name meant one table to SQL, and another to a load or a restore

**Found by.** A model tester of what went wrong in other engines. A model that tried the product as a new user met it too.

**How it showed.** `restore --as private.bid` made a shared table, into which later private loads went (JP02, JU01). `public.t` and `"private:ada".bid` named no table of a backup (JU17), and a first `load public.t` made one that SQL did not find.

**Cause.** A restore took names as stored ones, and a load knew only the prefix `private.`.

**Fix.** `Snapshot::table_named` reads every such text, and a restore asks the cluster for its result. A new name must pass the checks of a load.

**Test.** Those ids in tests/defects/test_stores_and_versions.py and tests/defects/test_first_week.py, and the last in tests/defects/test_no_new_readers.py.
Four tests expected a quoted or qualified name to be refused, or to make a second table. They now expect its rows in the table that SQL means: two `test_a_load_makes_no_second_table_*` in test_writes.py, `test_a_name_with_capitals_*` in test_sharing.py, and `test_a_load_that_misspells_*` in tests/clients/test_schemas.py.

**Cost.** A table that already has such a text as its name is still meant first. So a shared `private.bid` of an earlier restore must be renamed.
