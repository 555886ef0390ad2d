# A nearly full disk took an earlier version from a running query (KC04)

**Found by.** A model tester of the operator's tools.

**How it showed.** A query of `t AT (VERSION => n)` was running when the workers' disks came down to their reserve. The version's files were removed, and the query failed with `snapshot_gone`.

**Promise.** Space never comes back while a query, an export or a backup reads it.

**Cause.** `acquit` in crates/replication/src/upkeep/sweep.rs spares the files of an earlier version that is being read only on a worker that has room.

**Test.** `test_KC04_*` in tests/defects/test_upkeep_and_restores.py. Its control leaves the disks empty.

**Open.**
