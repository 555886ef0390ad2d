# Ordinary habits of a store failed a backup or a load

**Found by.** A model tester of what went wrong in other engines.

**How it showed.** A folder that was copied to a bucket took no backup (JP10). One reset connection (JP11) or one `409 OperationAborted` (JP12) failed a backup. A file that Google's store keeps in gzip did not load (JP16).

**Cause.** An empty object, such as a folder's lock, has no range. The stores' client repeats neither a write that it does not know to be idempotent, nor that status. And no request said that it accepts gzip.

**Fix.** An object whose range is refused is read whole. An interrupted write is sent twice more, and that conflict counts as a busy store. Requests for Google's objects accept gzip, and so get the stored bytes.

**Test.** Those ids in tests/defects/test_stores_and_versions.py. All ran only against a mock.

**Cost.** None.
