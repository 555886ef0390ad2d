# One clock decided what a time meant, and what was forgotten

**How it showed.** With a coordinator 5 s slow, a `RESTORE` to before a `DELETE` left the table empty. A paused one did the same with true clocks. A table that was dropped through a clock a day slow was forgotten at once.

**Found by.** Model testers of separate machines (JM03, JM04), of the operator's tools (JO13) and of writes (JW13).

**Cause.** An entry had its writer's wall clock, read before it waited for its turn. That stamp alone placed a version, and aged it.

**Fix.** See [the time of a version](../the-time-of-a-version.md).

**Test.** `JM03`, `JO13` and `JW13` in tests/defects, and the tests of clocks in test_versions_in_doubt.py.

**Cost.** Each coordinator asks up to seven nodes for the time every 2 s, which is a new request of the node protocol. A small entry is encoded again for each offer.
