# D17: `CREATE TABLE AS` appended to another's table

**How it showed.** A load made the table while the statement was reading. It said "created", and had added its rows to that table.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** It guarded only against another `CREATE TABLE AS`, by a fixed load id.

**Fix.** It must create its table, as [a restore must](d06-restore-appends.md), and otherwise fails with `table_exists`.

**Test.** `test_D17_*` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, raced it against replacements and restores, while workers, coordinators and etcd members were killed and paused. Each table had the rows of just one.
