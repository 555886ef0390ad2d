# An INSERT that overlapped a swap of two columns' names swapped its values

**How it showed.** It stored (2, 1), where either order of the two statements gives (1, 2).

**Found by.** A tester of the operator's tools.

**Cause.** Its values were matched to the columns by order when it was planned, and then loaded by name into the table as it had become.

**Fix.** The table must still have the planned columns when the load begins, as it already must from then on.

**Test.** `test_an_insert_that_overlaps_a_swap_*` in tests/defects/test_writes.py.

**Cost.** Such an INSERT fails with `table_changed`.

**Who tried to break it.** A tester who did not write it raced 436 of them with 84 swaps, through two coordinators. The 176 that succeeded were right, and the rest
left no row. With no `ALTER` beside it, none gave `table_changed`, in nine types.
