# A few months, left-joined to their orders, never answered

**Found by.** A model tester of what an analyst is told (AD04), who also found the cause.

**How it showed.** With no fault, the query stayed `running`, with every input read and every node idle. Which months did so depended on their hashes.

**Cause.** A shuffled hash join drops its other side's stream where it has no rows to build on. The streams from one task share 4 MiB, which datafusion-distributed gives back only as a batch is read.
What was queued for the dropped stream stayed counted, and the others got nothing more.

**Fix.** A shuffled stream that any step drops early is read on, for as long as another of its task has a reader (`exact/physical/drained.rs`).
The same at the connection did not help: a stream that was never polled is never taken from the library's pool, and so is never dropped. Nor did it before the plan is cut into stages, which is when this join gets its shuffle.

**Test.** `test_AD04_*` in `tests/defects/test_joins.py`.

**Cost.** Batches that nobody wants are decoded.
