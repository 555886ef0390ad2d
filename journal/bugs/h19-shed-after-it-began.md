# H19: queries that had begun failed with `overloaded`

**How it showed.** Of twelve queries whose groups each fit the coordinator, eight failed, some after showing estimates.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A query that found the memory for totals taken by others neither waited nor spilled.

**Fix.** It goes on by the exact-only path, as one that is too large by itself does. Waiting with its totals in hand could leave all of them waiting for each other.

**Test.** `test_H19`.

**Cost.** Such a query has no more estimates, and says so.

**Who tried to break it.** A second engineer, who did not write it, mixed queries of 100,000 groups with exact-only ones for ten users, under `--query-memory=64`. None failed.
