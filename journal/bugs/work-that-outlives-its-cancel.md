# JS05: a GROUP BY that spilled outlived its cancel

**Found by.** A model tester of the limits, on one host.

**How it showed.** A cancelled `GROUP BY` of 16 million groups kept a worker busy 3 s later.

**Cause.** The sort before a spill is one call that nothing interrupts.

**Fix.** Groups [spill by hash](../groups-by-hash.md), a batch at a time.

**Test.** `JS05` in tests/defects/test_limits.py, and those of crates/exact/src/physical/groups.rs.
