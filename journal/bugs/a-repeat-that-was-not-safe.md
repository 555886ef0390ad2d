# A repeated DROP VIEW was acknowledged before it was safe

**How it showed.** With one host up, `DROP VIEW IF EXISTS` failed with `outcome_unknown`, and succeeded when it was repeated. A
rollback of the catalog would have brought the view back. So it was with `CREATE VIEW IF NOT EXISTS` and `CREATE TABLE IF NOT EXISTS ... AS`.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The planner finds that these have nothing to do, so they never came to [D12's rule](d12-unwitnessed-changes.md).

**Fix.** A statement that finds nothing to do waits until the catalog that it read is on two hosts.

**Test.** `test_D12_no_statement_that_finds_nothing_to_do_acknowledges_what_is_not_safe` in tests/defects.

**Cost.** With one host up, these fail even if there has long been nothing to do.

**Who tried to break it.** A second engineer, who did not write it, repeated a DELETE, an UPDATE, a REVOKE, ADD and DROP COLUMN, a load id and the deletion of a saved query while one host could mirror. None was acknowledged. **A repeated `sync` [was](a-sync-that-was-not-safe.md).**
