# `sync --follow-deletions` deleted a backfill that lay near its source

**How it showed.** The rows of an intact `source/_old/2025.parquet` were deleted by a sync of `source`. So were those of a file that had been loaded and removed, under the folder of a pattern that never matched it.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [What belonged to a source](l13-sync-wipes-other-rows.md) was guessed from how near its path was.

**Fix.** A file is a folder's or a pattern's only if that would list it, by the rule that listing itself uses.

**Test.** `test_L13_*` in `tests/defects/test_writes.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried seven more places for a backfill, kept and removed, beside folders and patterns. Those held, and [files named one by one](sync-of-files-named-one-by-one.md) did not.
