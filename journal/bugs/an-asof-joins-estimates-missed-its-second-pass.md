# KA08: the estimates of an ASOF JOIN missed its second pass

**Found by.** A model tester of the core, beside KA07.

**How it showed.** With tied times, `SUM(rate)` beside `arg_max(rate_id, f)` was estimated at 285.6 ± 0.1 million, and ended exact at 149.4 million.

**Promise.** An interval holds the exact answer 95% of the time.

**Cause.** The estimates do not read `rate_id`, the second pass does, and ties are broken by the columns that are read.

**Test.** tests/defects/test_read_twice.py, `KA08`.

**Open.**
