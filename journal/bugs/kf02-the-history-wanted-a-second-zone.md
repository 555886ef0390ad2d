# KF02: the query history wanted a second zone

**Found by.** A model tester of the fixes of zones. The last release does not have it.

**How it showed.** Of three workers in two zones, the one that was alone in its zone had a read-only disk. `query_history` got no more rows for as long as that lasted, with a notice to ask again. On a new cluster the table did not exist.

**Promise.** The query history does not wait for a second zone (docs/promises.md).

**Cause.** `require_two_zones` in crates/replication/src/ingest/delivery/spread.rs now counts a failed disk as up, and holds for the cluster's own loads too.

**Fix.** Open.

**Test.** `KF02` in tests/defects/test_fixes_of_ids.py.
