# A round that was published late narrowed in an outage

**How it showed.** In one check of the promises, a shuffled join showed one more round 1.16 s into an outage. Bounds may not narrow while a needed partition is unreachable.
That record was not kept. But any query does it, every time, if its coordinator or a straggler is held up after the other workers have done their part.

**Found by.** The checker of promises.

**Cause.** A round was published as soon as it was whole. Its rows may have been read long before: a shuffle's owners join them after they are sent, rounds are read ahead, and
an outer query waits for its slowest block. The round itself was right. Nothing asked whether the partitions were still there.

**Fix.** `cluster/query/reach.rs`. If a round began over 400 ms ago, each segment that it read must have a holder that has answered something sent since then. Those that have not
are asked. Otherwise the round is held back, the query goes on and says `waiting`, and the round is shown before the next one that is whole. A query that ends, by `until` or exactly, needs
no more partitions and is not held. Nor is one that had no holder even as the round began, and read its segments from the workers' caches.

**Test.** In `tests/defects/test_intervals.py`: `test_a_round_that_was_read_before_an_outage_narrows_nothing_in_it`, for a shuffle, a lookup and a nested query.

**Cost.** A slow round is published one round trip later, or 0.7 s later if the only holder of a segment has just fallen silent. A coordinator that runs slow rounds asks each of
their holders up to two or three times a second, also under a merge tree; that was not measured at 1,000 workers. No message has changed.

**Who tried to break it.** A tester who did not write it ran seven shapes, with resumes, through 40 random outages behind a paused coordinator or straggler, with one copy and with two. All 136 answers equalled DuckDB's and no fraction fell. With one copy, a round that had [begun in an earlier outage](a-round-between-two-outages.md) broke it.
