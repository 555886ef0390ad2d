# K04: processors in use after a cancel

**How it showed.** With two workers cut off, another used a fifth of a core from 1.5 s to 2.75 s after 200 cancels. And on 1,000 workers of one host, all nodes together used 0.66 cores
from 2 s to 3 s after a cancel, where `tests/bench_workers.py` allows 0.5. Another run of it had 0.29.

**Found by.** Checks of the promises on separate machines, and that benchmark.

**Cause.** The first was [the allocator giving memory back](../purging-memory.md). The second is from before that was mended, and may have been the same.
But that limit also counts what the nodes use when idle. With 256 workers on six crowded cores, that was 0.27 cores before any query. After each of four cancels of 200 queries, which had been using 2.8 to 3.8,
they used 0.24 to 0.36 from 2 s to 3 s. Single seconds ranged from 0.10 to 0.51 for 13 s more, with no trend. So at that size no work outlives its cancel, and one idle second in 56 misses that limit.

**Fix.** Memory is given back only while a node is at work anyway, or after 12 s idle. `after_cancels` and `after_cancels_fixed` watch each of seven workers from 2 s to 10 s after, with two cut off.
Both passed at `437cddb`, in four bursts each.

**Not shown.** 1,000 workers were started once more, on four cores of a host whose load average was over 100. They took a load, but the first queries met a minute of silence, so no cancel was measured. No test can show it: at every size that a test can afford, it passes.

**Test.** Those scenarios, and `test_K04_*` in `tests/defects/test_overload.py`, which has a merge tree of 48 workers.

**Cost.** An idle node keeps its freed memory for 12 s.

**Who tried to break it.** A tester who did not write it made the runs above.
