# P09: a query waited for segments that had moved

**How it showed.** A query's segments were repaired elsewhere and then replaced. When their last old holder was lost, it said `waiting`, though every one had a copy in reach.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A segment that had left the catalog was looked for only where it was when the query began.

**Fix.** The last known holders are asked, and then all workers about whatever none of those has. Both paths, exports and backups use what is found. Keeping
the last holders in the history would not have done, since a query may outlast it.

**Test.** `test_P09_*` in `tests/defects/test_promises.py`.

**Cost.** Such a query says `waiting` for a moment. While a replaced segment cannot be found, a coordinator asks every worker for it each 2 s.

**Who tried to break it.** A second engineer, who did not write it, resumed a join in six manners after two holders were lost, both tables rewritten and two more workers paused. Each was right.
