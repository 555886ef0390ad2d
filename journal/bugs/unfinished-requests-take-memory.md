# One reader's unfinished requests took a coordinator's memory

**How it showed.** 16 exports whose bodies never ended, 400 such queries or PostgreSQL messages, or 100 connections with long prepared statements each took a coordinator of 512 MiB to 1 GiB.

**Found by.** The engineer who tried to break [an earlier fix](s33-export-of-long-sql.md).

**Cause.** Each was bounded by itself, and their number only by the door's 9,000 places.

**Fix.** The door counts what each user's requests hold, up to a sixteenth of the memory. An export's body is no longer than a query's.

**Test.** `test_one_readers_unfinished_requests_*` in `tests/defects/test_sharing.py`.

**Cost.** A user who is at that limit is refused requests of over 16 KiB. Shorter ones are not counted, and nor are loads.

**Who tried to break it.** A third engineer, who did not write it, held long names of statements, portals and savepoints, long settings, lists of formats and descriptions of wide tables. Those stayed under 280 MiB. [Cursors and unread answers](cursors-take-memory.md) did not. The first is fixed, and the second is open.

**Later (W36).** A load's schema, and the bodies of `import` and `publish`, were read before any turn and not counted. They are, as is 16 KiB for each HTTP request that waits for its body, and short requests are refused beyond an eighth.
Batches of over 1 MiB wait for room in another eighth. The same test has those ways. A single batch may be 256 MiB, or a third of a smaller coordinator's memory (`test_W36_one_batch_*`). One of 200 MiB had been taken past that by a batch as large.
