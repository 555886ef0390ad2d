# A flipped bit in a backup's list was restored as other values

**How it showed.** A DECIMAL's scale went from 2 to 3 in `backup.json`, and every amount came back as a tenth of itself.

**Found by.** A tester of the operator's tools.

**Cause.** The list had no checksum, and segments are read as the types that it names.

**Fix.** It has one, in a field of its own. A list that does not match it is refused.

**Test.** `test_a_backup_whose_list_is_damaged_is_refused` in tests/defects/test_operations.py.

**Cost.** Whoever edits the list must remove the field. Older backups have none, and are read unchecked.

**Who tried to break it.** A tester who did not write it flipped 150 random bits, one at a time, and each list was refused. A sound one with fractions and odd
characters was restored, and so was a table from an earlier release's.
