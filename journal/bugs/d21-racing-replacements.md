# D21: two replacements that raced to create a table left both sets of rows

**How it showed.** Both were acknowledged, and the table had the rows of both.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A replacement that saw no table became an append, which the catalog let into a table made since.

**Fix.** That append must create the table. If it cannot, it is made again as a replacement.

**Test.** `test_D21_*` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, raced replacements against each other, restores and CREATE TABLE AS on two coordinators, while workers, coordinators and etcd members were killed and paused. Each table had the rows of just one.
