# Two runs of `sync --follow-deletions` counted rows twice

**How it showed.** A slow one listed a new file. The source merged that into another, a second run replaced the table, and the first then added the file. A
slow replacement likewise brought deleted rows back.

**Found by.** A tester of the clients.

**Cause.** The commit checked only that its own files were not on the table's list, which the replacement had wiped.

**Fix.** A sync sends the digest of the list that it chose its files by (`files_seen`), and the catalog refuses it if the table's is another.

**Test.** `test_a_sync_that_another_has_overtaken_*` in tests/defects/test_durability.py.

**Cost.** The run that is overtaken fails with `table_changed`. With `--every` it looks again.

**Who tried to break it.** A tester who did not write it ran three at once, some 640 runs in all, on a folder whose files were added to and merged. None of 760
answers had a row twice, and the table ended in step.
