# KL02, KL03: what the governor's first version kept for too long

**Found by.** Its author and a model tester, each by reading.

**How it showed.** A join to both a large and a small partner could stall for 10 s at a time on a small worker (KL02). A worker said for ever that it had background work, once a cancel had left it a wish (KL03).

**Cause.** A task's [room to seek](memory-that-nothing-counts.md) was kept by its edge, and a wish for codes keeps the edge for up to a minute. That wish is granted behind the urgent tasks, which waited for the room.
And wishes that waited for a lease counted as work.

**Fix.** The task itself keeps the room. Work that waits for the next query, or for room on the disk, is not reported.

**Tests.** The unit tests of `scheduler/governor`, for KL03. KL02 has none of its own.
