# JS06, N31, N32: background work outlived its cancel

**Found by.** A model tester of the limits (JS06), and the runs on 400 and 40 machines (N31, N32).

**How it showed.** After a cancelled join, workers made a partner's codes for 5 s, and a slow one for over 6 s. On 400 machines, 31 workers copied files for up to 5 s.

**Cause.** Each kind of work had its own rule for stopping. A wish for codes lasted a minute, and making them looked at nothing. Copies of side files, a fetch that had outlived its task and a warm-up had no rule.

**Fix.** All of them run under [one kind of lease](../one-governor.md), and codes look at it for each batch. A wish outlasts the cancel, so the next query has the work carry on.

**Tests.** tests/defects/test_limits.py, `JS06`, and the unit tests of `scheduler/interest` and `scheduler/governor`. No test of processes shows the copies, fetches or warm-ups stop, and 400 machines were not run again.

**Cost.** The file or the fetch that was under way is lost.
