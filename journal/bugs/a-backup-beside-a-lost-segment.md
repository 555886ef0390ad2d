# One lost segment stopped the backup of every table

**Found by.** A model tester of the operator's tools.

**How it showed.** `backup` into a new folder failed, and left nothing that could be restored.

**Cause.** The first failed download ended it.

**Fix.** It saves the other tables, lists the rest as `left_out`, and fails with their names. `restore` warns of them. Such a backup never replaces one that lacks less, and [tables are compared by their ids](a-partial-backup-went-by-names.md) (SG02, LG04). A part of a table is not saved, since it would be restored as if it were whole.

**Test.** `*_lost_segment_*` in tests/defects/test_operators_tools.py.

**Cost.** None.
