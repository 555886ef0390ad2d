# A sort under a large OFFSET still could not spill on workers

**How it showed.** After [H23](h23-merging-what-was-spilled.md), `ORDER BY s LIMIT 5 OFFSET 1900000` failed with `out_of_memory` on workers of 768 MiB, and
now and then on those of its test, which also passed without that fix.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The second attempt took the limit off the sort, but left it on the merge above. datafusion-distributed handed it down again.

**Fix.** There the limit is a step of its own, above the merge.

**Test.** `test_a_sort_with_a_large_offset_spills` in `tests/defects/test_runaways.py`, now with smaller workers too.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, checked offsets of 380,000 and 399,990 rows, also one over another, and both were
right. No worker was short of memory in that, so the spill itself was not tried.
