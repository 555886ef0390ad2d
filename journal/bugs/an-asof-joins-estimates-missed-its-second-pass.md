# KA08: the estimates of an ASOF JOIN missed its second pass

**Found by.** A model tester of the core, beside KA07.

**How it showed.** With tied times, `SUM(rate)` beside `arg_max(rate_id, f)` was estimated at 285.6 ± 0.1 million, and ended exact at 149.4 million.

**Promise.** An interval holds the exact answer 95% of the time.

**Cause.** The estimates do not read `rate_id`, the second pass does, and ties are broken by the columns that are read.

**Test.** tests/defects/test_read_twice.py, `KA08`.

**Fix.** A query has no estimates if it takes a second pass and aggregates rows that were picked among ties: `aggregates_picked_rows`, in `plan/paths`. That mends KA10 and KA11 too.
Breaking ties alike on both paths would keep the estimates, but needs an order of whole rows, which neither path reads.

**Cost.** Such queries lose their estimates even where no times tie.

**Left.** A query that begins again on the exact-only path, as for want of memory, may still break ties otherwise than its estimates did. Its notice says that it began again.
