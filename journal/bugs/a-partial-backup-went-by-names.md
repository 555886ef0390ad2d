# LG04: a partial backup told tables apart by their names

**Found by.** A model tester of the late fixes. The loss was found by the model who mended it.

**How it showed.** A backup lacked a table with a lost segment. Once another table was dropped or renamed, it was no longer renewed.
The opposite also happened. A saved table took the name of the lacking one, was rewritten by an `UPDATE`, and lost a segment, while a new table took its old name. The next backup removed its only whole copy.

**Cause.** `leave_out` guessed from names and shared segments whether the earlier backup had a table that cannot be read now.

**Fix.** A backup lists each table's id, and the ids of those that it lacks. A partial backup replaces only one that lacks the same tables too.

**Test.** `test_LG04_*` and `test_a_backup_keeps_a_table_that_was_rewritten_*` in tests/defects/test_operators_tools.py. Both fail without the fix.

**Cost.** Two optional fields in `backup.json`, whose format stays 9. A partial backup that has no ids is replaced only by a whole one.
