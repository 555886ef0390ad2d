# A load to a table's old name was told its closed new one

**How it showed.** A loader sent a load's id again after its table had been renamed and closed. The refusal had the new name.

**Found by.** An engineer who was attacking the fixes near it.

**Cause.** [That refusal](a-bare-resend-after-a-renaming.md) did not ask who would read it.

**Fix.** It has the name only if the loader may read that table.

**Test.** `test_a_load_to_a_tables_old_name_*` in tests/defects/test_remnants.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, read the change, ran its test, and repeated a load to the old name by the command line. The new name was not told.
