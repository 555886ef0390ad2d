# J04: parcels that were made again held other rows

**How it showed.** When a worker was lost during a shuffled join with a hot key, the exact sum was off in three runs of four.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A hot key's rows are dealt to the owners in turn. A lookup below the shuffle listed a key's partners in an order that differed between workers: a
partitioned one by the arrival of its pieces, and a cached one by whether it was built before or after a compaction. The second had only been suspected, and proved real.

**Fix.** An owner sorts its pieces before it indexes them. In a query that shuffles, every index is known by its segments and not by its edition. And a
parcel's label now has a digest of how its rows were dealt, so other rows can never be found under it: see [the guard](../replies-say-what-they-rest-on.md).

**Test.** `test_J04_*` in `tests/defects/test_joins.py`, one for each kind of lookup.

**Cost.** A shuffling query builds its lookups again after a compaction, and does not share them with queries that do not shuffle. Senders hash the rows of hot keys once more.

**Who tried to break it.** A second engineer, who did not write it, killed and paused a worker in a left shuffle and in a nested one, with a hot key above a partitioned lookup. All equalled DuckDB, and no workers disagreed.
