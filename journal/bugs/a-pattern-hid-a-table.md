# A pattern hid the table that its name begins with

**How it showed.** In an embedded query, `orders.id` in a subquery of `'orders.*.csv'` or `'*/orders.csv'` meant the files' column, and not that of the outer table `orders`.

**Found by.** A tester of the clients.

**Cause.** Such a pattern counted as a file of that very name. DuckDB gives a pattern no name.

**Fix.** It gets that name only if nothing else in the query has it.

**Test.** `test_a_pattern_hides_no_table_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it ran 11 queries, and the nine that DuckDB answers agreed. Two patterns of one name in a union can no longer be called by it, as they cannot in DuckDB.
