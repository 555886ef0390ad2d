# A replacement put rotten rows in the place of sound ones

**How it showed.** Both copies of a staged segment were damaged before the last step. The command exited 0, and the table could not be read. With one damaged, it was acknowledged on one sound copy.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [A holder confirmed](d01-publishing-unconfirmed.md) only that it had the file.

**Fix.** Before a publication each holder checks every byte, and fetches again what is damaged. If no sound copy is left, the load fails.

**Test.** `test_D01_staged_rows_that_have_rotted_` in tests/defects/test_writes.py.

**Cost.** Every copy of a load in parts, or of a replacement, is read once more.

**Who tried to break it.** A tester who did not write it flipped bytes in, or truncated, one, all but one and all of the copies, and killed a holder too. With
one sound copy every copy was mended; with none the load failed and the table kept its rows. Another found [the same fault in
`undo`](undo-of-rotten-files.md).
