# A table's status hid that its rows had no copy (KC10)

**Found by.** A model tester of the operator's tools.

**How it showed.** Both copies of a table's only file were gone from disks that were otherwise sound. The summary of `status` said that a segment had no sound copy, but the table's line, and its `short_of_copies` and `unreachable` in JSON, said 0. Damaged copies did the same.

**Promise.** `status` tells the truth about copies.

**Cause.** `TableStatus::new` in crates/server/src/status.rs counts the listed holders that are up. What the survey has found missing reaches only the totals.

**Test.** `test_KC10_*` in tests/defects/test_upkeep_and_restores.py. Its control replaces the whole disks.

**Fix.** The leader of upkeep counts the missing copies by table, and the status takes those in.

**Cost.** A field in the leader's status.
