# A RANGE of months missed rows at the end of a month

**How it showed.** Over timestamps, `RANGE INTERVAL '1 month' PRECEDING` lacked up to a day of rows for those of the 29th to the 31st. With `FOLLOWING` it had too many.

**Found by.** A tester of the exact answers.

**Cause.** DataFusion moves a frame only forward. But a month before 06:00 on 31 May is earlier than a month before 18:00 on the 30th.

**Fix.** The call is made once for each number of days that the months can come to, and each row takes the one that is right for it (`dialect/frames.rs`).

**Test.** `test_a_range_of_months_*` in `tests/defects/test_plans.py`.

**Cost.** Such a call is computed four times for a month, twice for a year, and more often if both ends count months. Over dates nothing changes.

**Who tried to break it.** A second engineer, who did not write it, compared nine frames with DuckDB's in both directions, with months at both ends, months beside days and hours, partitions and NULL keys.
Eight agreed. `BETWEEN INTERVAL '1 month' PRECEDING AND INTERVAL '30 days' PRECEDING` is refused, since its start can lie after its end.

Another, who did not write it, compared some 140 windows with DuckDB and with the build before. Such a frame whose ends can cross was refused even where they cross in no row, and the
build before had answered that rightly. Over dates, in both builds, it counted -3 rows or failed with `internal`. `LAG` with a frame written out differed from DuckDB in both builds,
which was not looked into.

It has been since. Some 1,000 queries of `LAG`, `LEAD`, the ranks and the `_VALUE` functions with written-out frames were compared with DuckDB, with months, NULLs, partitions and groups. The only answers that differed
were of rows that tie in the window's order, which may come in any. With ties, the keys that `LAG` and `LEAD` gave were DuckDB's, and each row was given once.
