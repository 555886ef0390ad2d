# A restored table and the ids of its loads could come apart

**How it showed.** A restore that was killed just after a table's rows left it without the ids, so a job that ran again counted
twice. And undoing the restore's own load left the ids without the rows, so the job was acknowledged and stored nothing.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The receipts of D05 were a step of their own, after the rows.

**Fix.** They are entered first, and wait under the id of the restore's load, which hands them to its table in the same step as
the rows. That load cannot be undone.

**Test.** `test_D05_a_restore_that_is_killed_` and `test_D05_undoing_a_restore_` in tests/defects/test_durability.py.

**Cost.** The route is `PUT /v1/loads/ID/receipts`. The receipts of a table whose restore is given up stay in the catalog.

**Who tried to break it.** A second engineer, who did not write it, killed a restore at each of three requests, and its coordinator too, then ran three restores at once, and restored a backup of the result. The job counted once each time.
