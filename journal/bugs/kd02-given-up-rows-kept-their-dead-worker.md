# KD02: rows that were given up kept their dead worker

**Found by.** A model tester of the fixes for taking changes back.

**How it showed.** The only holder of some rows died. It was retired, and the rows were given up. It then stayed in the cluster for as long as versions are kept, which is a day. Meanwhile the status said that repair was waiting for a worker, and a query or a `RESTORE` of the earlier version waited. The last release lets it go with the history, and fails both.

**Promise.** Asking for a version whose files are lost fails with `not_found` (docs/versions.md).

**Cause.** Files that are given up become files of an earlier version, and `scarce_orphans` in crates/replication/src/upkeep/dismiss.rs keeps a silent worker that may have one.

**Fix.** A retiring worker that is silent stays for the files of earlier versions for at most 15 times `--away-seconds`.

**Cost.** After that it leaves, even with a version's last copy.

**Test.** `KD02` in tests/defects/test_taken_back_again.py.
