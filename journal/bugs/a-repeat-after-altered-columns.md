# A load that was repeated after its columns were altered was refused

**How it showed.** After RENAME, DROP or ADD COLUMN, a job that ran again under its id was refused, as other rows or as other columns, with the advice to take another id.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A digest depends on the columns' names and types, and a repeat was read in those that the table has now.

**Fix.** The catalog remembers what a table was whenever its columns change after a load. A repeat, a replacement's too, is read as that. One that has the new names is
matched to the old by their order, and a dropped column that the command is told to skip is read all the same. Rows that really lack a dropped column
cannot be compared, since a digest is of whole rows, and are still refused. So is a repeat across an alteration that an earlier release has put in a checkpoint, or that came before a backup.

**Test.** `test_a_repeat_after_a_column_was_renamed_is_acknowledged` in tests/defects/test_writes.py, and `the_columns_that_a_load_had_outlast_a_checkpoint` in the catalog.

**Cost.** A checkpoint has one more field at its end, which earlier releases do not read and need not have written. A part of a load names the load (`part_of`), and `/sources` gives `columns_then`. One more request for a load with an id.

**Who tried to break it.** A tester who did not write it repeated loads and replacements of Parquet and CSV after swapping two names, dropping a column and
adding it again, adding one, and renaming the table and back. Each was acknowledged and changed nothing, and other rows were refused. Another found that it is
still refused after a restore, which is a known issue.

That [is mended](b01-a-repeat-after-a-restore.md).
