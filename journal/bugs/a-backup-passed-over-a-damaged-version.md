# A backup did not check the files of its earlier versions (KC06)

**Found by.** A model tester of the operator's tools.

**How it showed.** A file in a backup's folder was damaged, and its table was then dropped. The next backup succeeded with no warning, while the cluster still had a sound copy. The restore of the earlier version failed.

**Promise.** Each backup to a folder checks the files that are there already, and copies damaged ones again.

**Cause.** `copy_all` in crates/ballpark/src/client/backup/save.rs checks only the files of the coming version.

**Test.** `test_KC06_*` in tests/defects/test_upkeep_and_restores.py. Its control keeps the table.

**Open.**
