# An interrupted long load counted twice if its files had been written again

**How it showed.** It was interrupted after its last step, and the files were fetched again, or merged, before the next run. That said that the rows were in,
and loaded them again.

**Found by.** A tester of the clients.

**Cause.** Every file of another version counted as one that had come since.

**Fix.** The note has the load's list of files. If any has changed or gone, all the rows are sent under the noted id, which stores nothing and compares them.
If they differ, the command fails, and names both ways on.

**Test.** `test_D07_files_that_have_been_written_again_*` in tests/defects/test_writes.py.

**Cost.** The catalog has the list twice for a moment. After an interruption, a job whose files really are new under the old names needs an operator's word.

**Who tried to break it.** A tester who did not write it changed the files' mode after an interruption, and made a load of 12,000 files on etcd. Both went in
once. With `--replace-where`, the rows outside the range went in twice.

Such a load is now compared too, whatever has changed, and the test has that case.

Another tester ran that case again after the change, and the rows went in once.
