# A backup to a URL of an unknown kind stayed on the local disk (KC08)

**Found by.** A model tester of the operator's tools.

**How it showed.** `ballpark backup gcs://vault/ballpark` succeeded. It had made the folder `gcs:/vault/ballpark` under the working directory, so the backup would go with the machine.

**Promise.** A backup's place is a folder or a bucket, as the operator named it.

**Cause.** `Place::new` in crates/ballpark/src/client/backup/place.rs takes for a folder whatever `is_remote` does not know. By the code that includes `S3://` and `https://`.

**Test.** `test_KC08_*` in tests/defects/test_upkeep_and_restores.py. Its control names a folder.

**Open.**
