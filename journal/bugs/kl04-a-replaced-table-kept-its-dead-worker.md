# KL04: a replaced table kept its dead worker

**Found by.** A model tester of the fixes to background work, zones and cuts.

**How it showed.** A worker that had the only copy of a table's rows died after `CREATE OR REPLACE`, and was retired. `lost give-up` of the table succeeded, but the worker stayed listed. By the code, it stays until the version expires, which is a day by default, where 242eba6c let it go after 15 times `--away-seconds`.

**Promise.** A give-up forgets the table's earlier versions that can no longer be read (deploy/README.md).

**Cause.** `forget_lost_versions` in crates/replication/src/upkeep/lost.rs goes by the table's present id. By the code, the versions of a dropped table cannot be given up either.

**Fix.** Open.

**Test.** `KL04` in tests/defects/test_outages_and_background_work.py. Its control has a `TRUNCATE` in place of the replacement.
