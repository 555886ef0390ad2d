# P03: a resumed query was exact with no rows

**How it showed.** A query that had become a nested one was resumed on a plain plan, and ended at once as exact, with no rows. Leaving `without` out of a resume did it too.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A token had a grain and a route, but not the plan that they were for. A nested query wrote the grain 0, which leaves no slice to read.

**Fix.** A grain comes with a digest of the plan's tables, driver and focus. On another plan the grain and the route are dropped, and the query is silent until
it is as far as it was. A nested query has no grain. And no query ends as exact unless its rounds have read each row of the driver: see [the guard](../replies-say-what-they-rest-on.md).

**Test.** `test_P03_*` in `tests/defects/test_promises.py`.

**Cost.** The token's format changes. One from an earlier release is refused as `bad_resume`.

**Who tried to break it.** A second engineer, who did not write it, checked joins of five shapes against DuckDB across renames, swapped columns, a table made anew, corrections and two growths, resuming each on another coordinator, often with other techniques, and with a worker killed. All 135 answers were right.
