# A backup had a table's rows without the ids of its loads

**How it showed.** The table was dropped just as the backup began. After the restore, a job that was run again counted twice.

**Found by.** A tester of the operator's tools.

**Cause.** The tables were of the snapshot that had been read, and the receipts of the latest.

**Fix.** Both come from one history.

**Test.** `test_D05_a_backup_has_the_ids_*` in tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it raced 40 backups with a drop. The 13 that had the table were restored, and the job that was run again
counted once each time.
