# A compaction of a lost segment held up every load

**How it showed.** Every copy of a segment was lost while it was being compacted. An INSERT of one row into another table then took over 10 s, and loads were given up for minutes.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [A build fetched its sources](h13-rewriting-long-texts.md) while it held a share of the builds' memory. A fetch that no holder can answer takes seconds, and each of 32 builds tried 40 times on each home.

**Fix.** Sources, and the segments that tell which keys are hot, are fetched before any of that memory is taken. Sources have a limit of their own. A compaction gives up at the first that nobody can send.

**Test.** `test_a_compaction_whose_segment_is_lost_holds_up_no_load` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, lost every segment of a table, and then grew, corrected, altered and loaded it, beside INSERTs and UPDATEs of another. Those took at most 0.3 s, but
for one of 4.6 s in a run during which the machine's disk filled up.
