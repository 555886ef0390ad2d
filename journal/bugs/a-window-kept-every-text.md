# A window kept every text that had passed through it

**How it showed.** On nodes of 1 GiB, `ROW_NUMBER() OVER (ORDER BY rpad(name, 1000, 'x'))` over 400,000 rows failed with `out_of_memory`. So did any window over 600 MB of stored text.

**Found by.** An engineer who tried to break [another fix](a-spill-that-no-longer-fitted.md).

**Cause.** A window appends each batch to the rows of its frame, and a column of views keeps every buffer that was ever appended. A buffer that came over the network is its whole batch, so once
keys were computed ahead, the short `name` kept the long key alive. Besides, a sort that had taken all of the budget could be refused the keys that it copies in order to spill.

**Fix.** On a query's frugal attempt, a window that streams is given copies of its texts (`exact/physical/windows.rs`). A sort's merge is granted as much as the sort may hold.
Sorts, groups, distinct counts and joins by computed texts of 3,000 characters were tried too, and were answered before and after.

**Test.** `test_a_window_ordered_by_a_long_text_spills` and `test_a_window_over_long_stored_texts_*` in `tests/defects/test_runaways.py`, and a unit test in `budget.rs`.

**Cost.** Such a query still loses its first attempt. While it spills, a sort may hold up to twice `--exact-memory`. A window over whole partitions still holds all its rows.

**Who tried to break it.** A second engineer, who did not write it, compared 50 random queries of up to three windows over texts with DuckDB. 24 needed a second attempt, for want of memory, and those were right. Two of the others [were not, for another cause](ignore-nulls-was-lost-on-the-way.md).
