# A call that read a file hid the table of its name

**How it showed.** In an embedded query, `orders.id` in a subquery of `read_csv('orders.csv')` meant the file's column, and not that of the outer table `orders`.

**Found by.** A tester of the clients.

**Cause.** A file was always called by its stem if that is its whole name. DuckDB does so for a bare pattern, but not for a call.

**Fix.** A call gets that name only if nothing else in the query has it.

**Test.** `test_a_call_that_reads_a_file_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, reran the case and tried seven queries with calls, aliases, `WITH` and a struct, and found no wrong answer. A query that reads one file by two calls with no alias, and writes `orders.id`, ran before and is now refused.
