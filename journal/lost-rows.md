# Going on without lost rows

**The problem.** Once every copy of one segment was gone, its table could not be read, exported or corrected, and nothing said which rows were missing. The only way on was `DROP TABLE`.

| Question | Chosen | Set aside |
|---|---|---|
| When is a file lost? | When no worker has it, by inventories taken for the occasion. One that has it unlisted or in its cache is made a holder first. | The leader's survey, which may be 20 s old, and is not on every coordinator. |
| How does an admin say that a holder will not return? | By retiring it, which the runbook asks for anyway. | A flag such as `--force`, with which a network fault would cost rows. |
| Reading around the loss | Only an export, which says how many rows it lacks. | A setting for queries. Its answers would be called exact, and be wrong. |
| A lost mask file | The admin chooses, and is told both counts. | Any default. One small UPDATE may touch every segment, so to drop them can lose the table. To keep them brings back rows that may have been erased by law. |
| Bringing deleted rows back | The segments are built again, under new ids. | Taking the mask off. Writers count on a segment's mask only growing. |

Giving up is an ordinary write that drops segments, so it needs no new entry in the log. One reader of the history did need a change: to patch a stored join, a coordinator asks the holders of a
dropped segment for its keys. If they cannot say, the whole range of its keys now counts as changed.

Which rows are lost can be told only by partition, and by the ranges of the time column and the keys, since the catalog knows no more. The export, set against the source, gives the rest.

**Tests.** `tests/defects/test_copies.py`.

**A look that erased the last copy.** The first version had a worker keep what it found in its cache. A full worker clears its cache to make room, so `ballpark lost` itself destroyed the file, and `give-up` went ahead.
The copy is now optional, the worker with most room is asked next, and a file that was found but not saved stops `give-up`. Loads and repair still make a full worker clear its cache, which counts as no copy.
