# D08: a wide table could not be restored

**How it showed.** With 300 columns of text, or texts of 8 KB, the restore failed with "a batch is over 256 MiB".

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A segment was read 65,536 rows at a time, however wide.

**Fix.** Batches are sized by bytes, and carry only the texts that they show. Backups that were made before can be restored.

**Test.** `test_D08_` in tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, restored 300 texts of 1.2 MB under one key among 300,000 short
rows, which held, and tables with odd names, which did not (bug-names-that-a-url-changes.md).
