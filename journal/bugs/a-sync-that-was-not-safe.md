# A repeated `sync` acknowledged rows that were not safe

**How it showed.** A `sync` committed while only one host could mirror the catalog, and failed with `outcome_unknown`. Run again, it said that the table was in step
and exited 0. A loss of the catalog and that host would have lost the rows.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The command finds for itself that there is nothing to do, so it never came to [the rule for repeats](a-repeat-that-was-not-safe.md). Nor did a
`load` that finds that an interrupted run of itself had committed.

**Fix.** Both then ask the coordinator to have the log witnessed, and fail if it cannot be.

**Test.** `test_D12_sync_does_not_call_*` in tests/defects/test_catalog.py.

**Cost.** One more request. With one host up, a `sync` with nothing to do fails.

**Who tried to break it.** A tester who did not write it followed a deletion twice while one of two mirrors could not be written. Neither run was acknowledged in the 15 s
that it was given, though the rows went. Once the mirror was mended, a third said that the table was in step, and it was.
