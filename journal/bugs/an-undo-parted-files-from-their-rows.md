# An undo parted the record of files from their rows (FA45, FA49, FA50)

**How it showed.** After some histories of replacements and undos, `sync` said "in step" while a file's rows were missing, or there twice.

**Found by.** A model tester of files and connectors.

**Cause.** The rows were worked out by making the later revisions again, but the record was patched from the lists of the undone load alone. A replacement deletes all rows, while its list has only the files that it knew.

**Fix.** `correct/files.rs` makes the same revisions again for the record. An undo is refused if a file would come back under a later load that took it for new.

**Test.** `test_the_record_of_files_and_their_rows_change_together` (random histories on fixed seeds), `test_FA49_*` and `test_FA50_*` in tests/defects/test_sync.py. FA45 has a unit test in `correct/files.rs`.

**Later.** An undo records for how many other loads it keeps a file, by naming it so many more times, which needs no other format. So the second of two loads can be undone when the first has left the history (FA45).
With a third load from before the history it is still refused, since that one's version of the file is gone. Two pipes are one file only if their bytes are equal (FC09, in test_later_loads.py).

That refusal is rare. The history is kept from the second load for as long as the third can be undone (`needed_to_undo`), so in a run with 40 s of history the undo went through, and `sync` was right.
It takes over 10,000 changes between the second load and the start of the usual history. To assume the second load's version of the file was weighed: `sync` would then say "in step" of a file that had changed since the first.
