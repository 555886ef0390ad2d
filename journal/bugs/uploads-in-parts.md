# Uploads in parts failed on a slow link, denied that they had landed, and left their parts

**Found by.** A model tester of what went wrong in other engines.

**How it showed.** An export of 60 MB failed over 10 Mbit/s (JP13). One whose completion was sent twice exited 1, though its object was there (JP14). One that failed near its end left its parts (JP15). A backup's large files went the same way.

**Cause.** Eight parts shared the link, and each had 30 s in all. The library's writer does not look whose object is there, and does not abort once it is being shut down.

**Fix.** A request of over 1 MiB times out only once its bytes stop flowing. Exports and backups share one writer, which aborts after any failure. If the completion fails, it reads the object back and compares digests.

**Test.** Those ids in tests/defects/test_stores_and_versions.py.

**Cost.** A completion that fails costs one download. A writer who may not read is still told of a failure then.
