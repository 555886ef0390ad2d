# A LIMIT of 2³² or more lost rows

**How it showed.** `SELECT id FROM t LIMIT 4294967296` gave no rows, and called that exact. So did `LIMIT 9223372036854775807 OFFSET 1`, which is how some drivers ask for no limit.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** DataFusion writes the limit of each stream, and an OFFSET, into 32 bits when a plan goes to a worker.

**Fix.** A stream has no limit of its own if that would not fit. A plan with such an OFFSET runs on its coordinator.

**Test.** `test_a_limit_or_an_offset_beyond_32_bits_is_kept_whole` in `tests/defects/test_runaways.py`.

**Cost.** Only to a query that skips over four billion rows, which is not distributed.

**Who tried to break it.** A second engineer, who did not write it, put such numbers in limits and offsets over sorts, groups, joins, DISTINCT and
unions, and in LAG, NTILE, NTH_VALUE and a frame, on 400,000 rows. All were right.
