# A commit that had won could seem to have been refused

**How it showed.** It never has. If a checkpoint passed an entry just after it was seen to have won, the commit would fail with `snapshot_gone`, and its load
would remove files that the catalog lists.

**Found by.** A tester of the core promises, by reading.

**Cause.** The snapshot that the entry made is looked up in a second step.

**Fix.** A failure there is `outcome_unknown`, after which nothing is removed.

**Test.** None: the two steps have no wait between them at which a test could hold the commit.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, found that second step [gone](a-commit-overtaken-by-a-checkpoint.md). What was tried is told
there.
