# After a rollback of the catalog, a coordinator could hang for good

**How it showed.** With two coordinators on a catalog that had been rolled back, both said that they were ready, and a worker then never joined.
`either_catalog_catches_up_past_a_checkpoint_*` failed so in 3 runs of about 50.

**Found by.** A run of `make test`.

**Cause.** A commit took this coordinator's turn, and then waited for the catalog to be confirmed. To confirm it, the coordinator had to
[skip the numbers that may have been shown](k02-a-number-shown-unwitnessed.md), by entries that waited for that turn. So it came with that fix.

**Fix.** The entries that come before a confirmation take no turn. They race with the others as another coordinator's would.

**Test.** `a_commit_that_waits_out_a_doubt_*` in crates/catalog/src/tests/commits.rs.

**Cost.** None.

**Who tried to break it.** A tester who did not write it rolled the catalog back 461 times, 82 of them with etcd, while the workers joined and both coordinators
were sent INSERTs or loads, and queries. Every start ended, none of 3,951 acknowledged rows was lost or doubled, and no answer was stale. Without the fix one start
of 35 hung. No node was killed while the catalog caught up.
