# A dropped table's last copy waited for rebalancing (KC05)

**Found by.** A model tester of the operator's tools.

**How it showed.** One of the two copies of a dropped table was lost while a new worker was being filled. It had not been made again 20 s later, as the filling went on. On a large cluster that takes hours, in which one more disk loses the table for good.

**Promise.** What is lost is copied again, and a dropped table can be brought back for a day.

**Cause.** `lead` in crates/replication/src/upkeep/mod.rs copies files that have left their tables only in a pass with no other mend, however optional that is.

**Test.** `test_KC05_*` in tests/defects/test_upkeep_and_restores.py. Its control adds no worker.

**Open.**
