# A source's own word was passed over (FA01, FA10, FA11, FA14, FA15, FA19, FA20, FA23, FA32, CA04, W30, W77, W78)

**How it showed.** Iceberg's times, UUIDs and lists became VARCHAR, and Delta's partitions were refused as a sheet's numbers. A cut manifest loaded in part, a catalog was asked at its old address, and `read_parquet` read CSV. Rights to a prefix were not enough, an error with status 200 ended an export, and a redirected request was sent.

**Found by.** Model testers of files and of the clients. The W ids were admitted by the documents.

**Cause.** Declared types and counts were not read, or were guessed again from text. The client for stores was the library's own, which follows redirects.

**Fix.** They are read, and a log's values are not surveyed. Folders that are equal only as numbers are refused. Stores get a client that follows no redirect, with the same settings (`store/client.rs`).

**Test.** tests/defects/test_sources.py.

**Cost.** That client does not shuffle the addresses of a store's name, as the library's did. It was not timed against a real store.

**A twin.** The first tester's lead held: files that Spark's streaming sink had not committed were loaded. `list/spark.rs` reads its log. The test writes that log itself, and no real Spark was tried.
