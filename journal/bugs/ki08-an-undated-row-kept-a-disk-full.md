# KI08: one undated row kept a retention from freeing a full disk

**Found by.** A model tester of the operator's tools.

**How it showed.** Three loads of ten days each lay on full disks, and one row of the oldest had no date. A retention of five days removed nothing, not even the second file, whose rows were all due.

**Promise.** On full disks a retention removes whole files first (the changelog, and [KC09](a-retention-could-not-free-a-full-disk.md)).

**Cause.** `edge_before` in crates/write/src/correct/retention.rs goes by the range of each segment's dates. One that also has a NULL still needs a new file, so the second deletion fails as the first did.

**Fix.** The second deletion takes the first run of days that only whole files lie in, wherever that is before the limit. The next pass goes on from there.

**Test.** `KI08` in tests/defects/test_operators_again.py. Its control has no undated row.
