# L41: a query whose answer could not be written never ended

**How it showed.** With an `infinity` after the 65,536th row, `ballpark query` ran the query again and again.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The line was broken off, which a client takes for a lost coordinator.

**Fix.** Infinite dates are written (L20). Before a long line begins, the earliest and the latest of each column of dates or times
are tried, so the query fails with a line of its own.

**Test.** `test_L41_`, and `test_L20_a_time_is_written_truly_or_the_query_fails`, in tests/defects/test_lake.py.

**Cost.** Two passes over each such column of a large answer.

**Who tried to break it.** A second engineer, who did not write it, put infinite and far dates and times after the 190,000th row. Each query ended, with the value or with `overflow`. Inside a tuple, such a date [became the words of an error](what-a-tuple-hid.md).
