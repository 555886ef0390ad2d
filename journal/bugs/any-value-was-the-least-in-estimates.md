# KA10: ANY_VALUE was the least value in estimates, and another in the end

**Found by.** A model tester of the core, beside KA08.

**How it showed.** `MEDIAN(x)` over `SELECT k, ANY_VALUE(x) AS x .. GROUP BY k`, by the shard key, was estimated at 157 ± 4 and ended exact at 499. `AVG(x)` beside a `STDDEV` was estimated at 198 ± 3, and ended at 500.

**Promise.** An interval holds the exact answer 95% of the time.

**Cause.** `first_of`, in `plan/online/firsts`, computes `ANY_VALUE` as `MIN`. The second pass runs on the exact-only path, which takes the first value that it meets. So would any query that falls back to that path.

**Test.** tests/defects/test_read_twice.py, `KA10`.

**Fix.** [That of KA08](an-asof-joins-estimates-missed-its-second-pass.md).
