# An undo brought back the rows of a file that had been loaded again

**How it showed.** A file was moved away, and `sync --follow-deletions` dropped its rows. It was put back and synced. The undo of the replacement then left its rows in twice, for good.

**Found by.** A tester of the operator's tools.

**Cause.** The undo merged the two records of that file into one.

**Fix.** It is refused, and names the later load, which can be undone first.

**Test.** `test_an_undo_brings_back_no_file_*` in tests/defects/test_writes.py.

**Cost.** That refusal.

**Who tried to break it.** A tester who did not write it ran 73 random histories of moved and rewritten files, `sync` and `undo`. After each of 900 syncs the table
had just what the files did. This refusal came 21 times.
