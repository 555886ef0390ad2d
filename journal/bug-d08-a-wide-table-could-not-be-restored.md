# D08: a wide table could not be restored

**How it showed.** With 300 columns of text, or texts of 8 KB, the restore failed with "a batch is over 256 MiB".

**Cause.** A segment was read 65,536 rows at a time, however wide.

**Fix.** Batches are sized by bytes, and carry only the texts that they show. Backups that were made before can be restored.

**Test.** `test_D08_` in tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** Nobody yet.
