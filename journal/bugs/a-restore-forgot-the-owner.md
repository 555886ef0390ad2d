# A restore forgot who had made a table

**Cause.** The catalog keeps owners by a table's id, and a restored table has a new one. Only an admin could then drop or replace it, which stopped a loader's dbt.

**Fix.** Each table of a backup names its owner, and the restore sets it once the rows are in. If it is broken off between the two, the table is an admin's, which gives nobody more than they had.

**Test.** `test_a_loader_drops_her_own_after_a_restore` in `tests/clients/test_schemas.py`.
