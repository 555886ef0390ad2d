# An altered history stopped a whole restore

**How it showed.** An earlier release had let a column of `query_history` be dropped or renamed. A whole restore of any later backup stopped before its first table.

**Found by.** A tester of operations.

**Cause.** A table of that name must have those columns, and it is restored first.

**Fix.** It is restored as `query_history (restored)`, with its readers.

**Test.** `test_a_history_whose_columns_*` in tests/defects/test_remnants.py.

**Cost.** A view of it must be made again by hand.

**Who tried to break it.** A second engineer, who did not write it, dropped, renamed and added a column of the history under the earlier release, upgraded, and restored a backup into a new cluster. All three restores were whole.
