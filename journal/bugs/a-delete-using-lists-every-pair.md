# JS11: `DELETE .. USING` lists every pair of a hot key

**Found by.** A model tester of the limits, on one host.

**How it showed.** Where 5,000 rows each matched 10 million, it filled the spill or failed for memory. By `IN` it ends at once.

**Cause.** It is planned as an inner join, whose pairs all go to the coordinator.

**Test.** tests/defects/test_limits.py, `JS11`.

**Open.**
