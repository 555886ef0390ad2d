# `undo` put rotten files in the place of a sound one

**How it showed.** Compaction had merged four loads, and the file of one from before the merge had rotted. Undoing another lost that one's rows, at once or
with the next disk.

**Found by.** A tester of the operator's tools.

**Cause.** As [for staged rows](staged-rows-that-had-rotted.md), a holder confirmed only that it had the file.

**Fix.** Each holder checks every byte of what comes back, and fetches again what is damaged. With no sound copy the undo fails, and changes nothing.

**Test.** `test_an_undo_checks_the_files_*` in tests/defects/test_durability.py.

**Cost.** An undo reads every copy of the files that it brings back.

**Who tried to break it.** A tester who did not write it cut or overwrote one, two and all three copies of replaced rows, also with the sound one's worker down.
The undo brought back every row, or failed and changed nothing.
