# JS04, JW20: long writers starved beside a feed

**Found by.** Model testers of the limits and of taking changes back, on one host.

**How it showed.** A `MERGE` of 4 s into a table with no key had not ended after a minute beside small loads (JS04). A `--replace-where` of a keyed table did not get in for minutes beside writers of other rows, and stalled those for 20 s at a time (JW20).

**Cause.** A load waited for a claim for a second, however long the attempt took. A `MERGE` also measured its attempt from the end of its query, and so claimed too short a time.
The replacement had two claims, of its key check and of its correction. The second waited for the first, and each refusal of the keys began the correction from nothing.

**Fix.** [One rule for every writer](../one-rule-for-second-attempts.md). The replacement checks its keys within the correction's attempts, under that one claim, and keeps its files.

**Test.** `test_JS04_*` in tests/defects/test_limits.py and test_long_writers.py, `test_JW20_*` in test_taking_back.py, and `replication/claims/turns.rs`.

**Cost.** A write can wait for the whole second attempt of another that it could overtake. The claims' message has changed, in protocol 19.
