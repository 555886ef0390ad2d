# JS05, JS06: work that outlives its cancel

**Found by.** A model tester of the limits, on one host.

**How it showed.** A cancelled `GROUP BY` of 16 million groups kept a worker busy 3 s later (JS05). After a cancelled join, workers went on making a partner's codes for 5 s (JS06).

**Cause.** The sort before a spill is one call that nothing interrupts. A request for codes lasts a minute, whatever becomes of its query.

**Test.** tests/defects/test_limits.py, by those ids.

**Open.**
