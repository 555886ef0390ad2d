# JS04, JW20: long writers starve beside a feed

**Found by.** A model tester of the limits, on one host.

**How it showed.** A `MERGE` of 4 s into a table with no key had not ended after a minute beside small loads (JS04). A `--replace-where` of a keyed table did not get in for minutes beside writers of other rows (JW20).

**Cause.** Each begins again after any write, and others wait for its claim for less time than an attempt takes.

**Test.** tests/defects/test_limits.py, `JS04`, and test_taking_back.py, `JW20`.

**Open.**
