# On two hosts, a worker that took over 8 s to restart failed definitions

**How it showed.** A `CREATE TABLE` in a rolling restart ended with `outcome_unknown`.

**Found by.** A tester of [the fix for a quick restart](changes-in-a-rolling-restart.md).

**Cause.** A coordinator could not tell a worker that was restarting from one that was lost, so one wait had to serve for both.

**Fix.** A worker that is stopped tells the coordinators. For a minute after that, or until it has joined again, a change goes on waiting for its witnesses. A
client tries a load for as long. After it, `outcome_unknown` is the truth: the change is made, and is on one host.

**Test.** `test_a_definition_waits_for_one_of_two_workers_that_is_slow_to_restart` in tests/defects/test_remnants.py.

**Cost.** One more request between nodes, which holds a worker's stop up for at most 0.5 s. If the worker was stopped for good, the statements of the first minute learn so later.

**Who tried to break it.** A tester who did not write it kept one of two workers stopped for 25 s. Definitions over HTTP and PostgreSQL, a `REVOKE`, a `DELETE` and a
load waited and succeeded, and a query was answered at once. An `INSERT` failed after 20 s, and left no row. With the worker away for longer, the others ended in 60 to 82
s, and a coordinator's stop waited for them.
