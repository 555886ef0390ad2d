# A second pass picked other rows than the estimates had

KA08, KA10 and KA11. Found by a model tester of the core.

**How it showed.** `SUM(rate), arg_max(..)` over an `ASOF JOIN` with tied times was estimated at 272.06 million, give or take 0.06, and ended exact at 154.6 million. So it went with `AVG` and
`STDDEV` over each shard key's `ANY_VALUE`, or its first row among ties.

**Cause.** Either pick is a right one. But where the totals cannot give the exact answer, the exact-only path reads everything again, and breaks ties in its own way.

**Fix.** A query that needs a second pass, and aggregates such picks, has no estimates. The other way is one order of ties for both paths. It was not built: each breaks them by the columns
that it reads, so both would have to read the same ones.

**Test.** `KA08`, `KA10` and `KA11` in `tests/defects/test_read_twice.py`.

**Cost.** Such a query runs only exactly, even if its rows have no ties.
