# `undo` was refused after an UPDATE to random()

**How it showed.** Compaction had merged a load with another, some of whose rows were then given random values (D22).

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The undo must make the UPDATE again, and it would draw other values.

**Fix.** Such an UPDATE puts the rows that it changes in segments of their own. A replay deletes what its condition matches, and takes those segments. It is still
refused if rows that the undo brings back would have matched, since they were never given values.

**Test.** `test_a_load_can_be_undone_after_another_loads_rows_` and `test_no_undo_brings_back_` in tests/defects/test_writes.py.

**Cost.** Such an UPDATE reads its segments twice, and makes twice as many. The node protocol is 11. An earlier release reads its record as one that cannot be made again.

**Who tried to break it.** A tester who did not write it compared 929 random loads, replacements, updates, deletions, renamings and undos with a model, while
compaction ran. 160 were updates to random(), and 74 undos went through. No row differed. A condition that calls random() is refused.
