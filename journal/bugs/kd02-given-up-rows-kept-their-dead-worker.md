# KD02: a retired worker stayed for rows that were given up, and then left with ones that were not

**Found by.** A model tester of the fixes for taking changes back. The second half was the first fix's known cost.

**How it showed.** The only holder of some rows died. It was retired, and the rows were given up. It then stayed in the cluster for as long as versions are kept, which is a day, and a query of the earlier version waited. The first fix let a silent retiring worker leave after 15 times `--away-seconds`. So one that was only paused or cut off left with the last copy of a version, which was lost though the worker came back.

**Promise.** An earlier version is kept across retirements. Asking for one whose files are lost fails with `not_found` (docs/versions.md).

**Cause.** Files that are given up become files of an earlier version, and nothing told them from the others. So time stood in for the admin's word.

**Fix.** `lost give-up` forgets the table's versions that need a lost file. A silent retiring worker stays for as long as it may have the last copy of any other. After 15 times `--away-seconds`, one copy elsewhere is enough.

**Cost.** A dead worker that had such a copy stays listed until the version expires or is given up, and a query of that version waits. A version that was given up is refused when it is planned, with the same code, and not in the query's last line.

**Left (KL04).** `give-up` names a table that exists. For a dropped or replaced table's versions, or those of deleted keys, the worker stays until they expire.

**Test.** tests/defects/test_last_copies.py, and `a_dead_worker_leaves` in test_taken_back_again.py. That test now expects its `not_found` as a refusal. `leaves_in_the_end` in test_versions_in_doubt.py required the loss itself, with an hour of the version left. It now requires that the worker leaves when the table expires, and its check of an `UNDROP` of lost files has moved to the next test.
