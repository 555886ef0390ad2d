# D06: a restore appended to a table that was made meanwhile

**How it showed.** `sync` made the table while a restore was on its way, and every row counted twice.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The restore looked for the table once, and then made an ordinary load.

**Fix.** A load can say that it must create its table (`NO_TABLE` as its `table_id`), which the catalog checks as the entry lands. A restore says so.

**Test.** `test_D06_*` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, raced restores against replacements and CREATE TABLE AS, while workers, coordinators and etcd members were killed and paused. Each table had the rows of just one.
