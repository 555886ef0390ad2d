# One lost segment stopped the backup of every table

**Found by.** A model tester of the operator's tools.

**How it showed.** `backup` into a new folder failed, and left nothing that could be restored.

**Cause.** The first failed download ended it.

**Fix.** It saves the other tables, lists the rest as `left_out`, and fails with their names. `restore` warns of them. Such a backup never replaces one that lacks less, or that has a table which it has not: a model tester showed that a rename got past a comparison of the lacking names (SG02). A part of a table is not saved, since it would be restored as if it were whole.

**Test.** `*_lost_segment_*` in tests/defects/test_operators_tools.py.

**Cost.** None.
