# B02: a query said `running` while it waited for a segment with no sound copy

**How it showed.** With every copy of a segment damaged, an exact-only query said `running` for ever.

**Found by.** An engineer who was mending the fixes near it.

**Cause.** A partition counted as unreachable only if its holders were silent. These answered, so attempt after attempt failed in silence. A query with estimates comes to the same path after 12 s.

**Fix.** After an attempt has failed for no want of memory, the holders are asked which of its segments they keep. One that none of them keeps holds its partition up, and is asked after
until a copy is back. Meanwhile the query has no turn, but for one attempt in five minutes, since a cache may have the segment.

**Test.** `test_B02_*` in `tests/defects/test_durability.py` and `test_waits.py`.

**Cost.** One more call to each holder after such a failure.

**Who tried to break it.** A tester who did not write it ran six kinds of query over a table whose every copy was damaged, and each came to say `waiting`. But as first
written, the oldest five took all the turns with their attempts. Later ones said `running`, and an exact-only query of a sound table had no answer in 50 s. That is mended.

A tester who did not write it then began ten queries over damaged segments. All said `waiting` within 6 s, a sound table was answered at once, and the seven that stayed were
exact within a second of a sound copy's return.

A second engineer, who did not write it, did the same with eight queries, joins and CTEs among them, and paused a worker meanwhile. All waited, and were right within 3 s
of a sound copy's return.
