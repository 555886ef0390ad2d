# KA11: tied first rows were others in the second pass

**Found by.** A model tester of the core, beside KA10.

**How it showed.** The rows of each shard key came in two loads and had one time. A mean over the first row of each key, by `ROW_NUMBER()`, was estimated at 54.7 ± 0.3 and ended exact at 325, since a `STDDEV` beside it takes a second pass. By `arg_max`, a mean was estimated at 500 and ended at 335.

**Promise.** An interval holds the exact answer 95% of the time.

**Cause.** Workers take the first tied row in stored order. On the exact-only path a window takes any, and partial `first_value`s that tie seem to be merged by their least value. So two `arg_max` of one order can also come from different rows there.

**Test.** tests/defects/test_read_twice.py, `KA11`.

**Fix.** [That of KA08](an-asof-joins-estimates-missed-its-second-pass.md). That two `arg_max` of one order may come from different tied rows is unchanged.
