# A round that began in one outage narrowed in the next

**How it showed.** With one copy and workers paused at random, joins by lookup showed up to 88 rounds at once, 1.2 to 2.8 s into an outage. The rounds themselves were right.

**Found by.** A tester who was trying to break [an earlier fix](a-round-that-is-published-late.md).

**Cause.** A partition that had no holder as a stage began was never asked after, since it might be read from caches. But mostly its holder came back. With a lookup, one silent worker excused every partition.

**Fix.** A segment is excused only if each of its holders was silent as the stage began, and has answered nothing since.

**Test.** In `tests/defects/test_intervals.py`: `test_a_round_that_began_in_one_outage_narrows_nothing_in_the_next`.

**Cost.** None.

**What is left.** In 20 more random outages nothing narrowed. In 18 on a starved, unoptimised build, two queries each showed one round at the instant that their paused coordinator woke. Those seem to have been on their way as it was paused, [which is now far rarer](a-round-that-waits-on-its-way-out.md).

**Who tried to break it.** A tester who did not write it ran 150 queries of seven shapes through 39 more random outages, with one copy and with two. Each ended with DuckDB's answer. Twice one round came at the instant that its paused coordinator woke, as above, and nothing else narrowed.
