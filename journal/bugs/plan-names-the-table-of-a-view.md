# A plan named the closed table under a view that only picks columns

**How it showed.** EXPLAIN, its hints and each update's `inputs` had the table's name, and EXPLAIN those of closed views between.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Such a view has no barrier, so that it keeps its estimates, and only a barrier hid names.

**Fix.** It is planned as one scan that bears the view's name, and plans call a table what its scan is called.

**Test.** `test_a_view_of_whole_columns_*` in `tests/defects/test_sharing.py`.

**Cost.** None. EXPLAIN still has the stored names of the columns that the view shows.

**Who tried to break it.** A third engineer, who did not write it, sent 25 statements as a reader of such views: plans of joins, windows and nested queries, swapped names, and ways to a column that is left out. None gave the table's name or a hidden value.
