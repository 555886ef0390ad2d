# KL02: a seek's room outlived its task

**Found by.** The governor's author and a model tester, each by reading. The tester could not make it happen.

**How it would show.** A join to both a large and a small partner could stall for 10 s at a time on a small worker.

**Cause.** A task's [room to seek](memory-that-nothing-counts.md) was kept by its edge, and a wish for codes keeps the edge for up to a minute. That wish is granted behind the urgent tasks, which wait for the room.

**Fix.** The task itself keeps the room.

**Test.** None.
