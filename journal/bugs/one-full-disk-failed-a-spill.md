# One worker's full disk failed a query that spills

**Found by.** A model tester of disk faults, in one run of twelve.

**How it showed.** With ENOSPC now and then on one worker, a window ended with `too_large_to_spill`.

**Cause.** At the first want of disk the query gave up all its workers, and the coordinator alone may have too little. That this was so in the tester's run is inferred.

**Fix.** It first does without the workers that have far less disk than the others, as it does for memory. A write that finds a disk full is tried in three attempts before anything else is given up.

**Test.** `test_a_query_that_spills_does_without_*` in `tests/defects/test_beyond_memory.py`, and a unit test in `exact/src/query.rs`.

**Cost.** A query that no disk has room for makes up to six more attempts.
