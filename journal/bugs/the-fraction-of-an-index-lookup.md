# An index lookup's fraction was 1.0 from the first round

**How it showed.** With a sixteenth of the events read, their quotes were shown as wholly processed, though only some of them had been sought. A sibling of I15.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Every lookup counted as read whole. A hash lookup, a broadcast and a partitioned lookup are. An index lookup fills its directory a segment at a time, as keys lead
there, and without a directory it reads only the rows that it seeks.

**Fix.** It is as far as the sample that probes it, like a partner that is sought for an aligned join. What a worker happens to have in its directory, from this query or another, does not count.

**Test.** In `tests/defects/test_intervals.py`: `test_I15_the_fraction_of_an_index_lookup_is_true`.

**Cost.** A query with such a lookup that is resumed from an earlier release's token shows no estimates before its exact answer.

**Who tried to break it.** A tester who did not write it resumed seven joins, chained, left, semi and nested, from an index lookup onto a hash lookup and back. No fraction fell, and all equalled DuckDB. One that is resumed from a hash lookup onto an index lookup has no more estimates before its exact answer.
