# OA07: a run of long texts stopped every restore

**How it showed.** The backup succeeded, and its restore failed with "a batch is over 256 MiB".

**Found by.** A model tester of the operator's tools.

**Cause.** A segment whose average row is short was read 256 rows at a time, whatever their size.

**Fix.** A segment's batches are cut by the bytes that their rows have. Exports read the same batches.

**Test.** `test_a_backup_of_a_table_with_a_run_of_long_texts_*` in tests/defects/test_backups.py.

**Cost.** One pass over each batch's lengths. A page of 256 texts is still decoded whole.
