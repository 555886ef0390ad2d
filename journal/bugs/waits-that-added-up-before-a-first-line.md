# Waits added up before a first line

**How it showed.** After two faults a query had neither a line nor a refusal in 1.5 s: [once in `nested`](a-cut-that-healed-at-the-last-moment.md). A coordinator that woke from a pause, with the other one dead, took 1.7 s if one worker was dead and the witnesses were then paused, and 3 s if two workers were dead.

**Found by.** The checker of promises. The other two cases were found in writing a test.

**Cause.** Making up for a lapse, and then giving the witnesses the snapshot's number, each had a limit of its own, with none over both.

**Fix.** The witnesses are waited for only until 1.1 s after the query came, and then other nodes note the number, as they do after any such wait. At 1.3 s, a client that may go elsewhere is refused if a lapse has yet to be made up for and a worker is silent.
A catalog that is only slow, and a coordinator that is starting, are still waited for.

**Test.** `test_a_coordinator_that_has_lapsed_has_a_first_line_*` in `tests/defects/test_catalog.py`.

**Cost.** Over HTTP, some queries are refused that would have begun within 3 s. More snapshots are shown on the strength of a note, before the witnesses have them.

**Who tried to break it.** A tester who did not write it paused a coordinator for 1.2 and 3 s under queries and inserts, with a worker dead or paused, with and without a dead second coordinator, and paused etcd's members. No more queries were refused than before, and no insert was lost or doubled.
