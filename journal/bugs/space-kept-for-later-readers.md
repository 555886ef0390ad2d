# A dropped table's space came back a whole history late

**How it showed.** While queries and changes went on it took 40 s, with a history of 16 s, and 24 s on an idle cluster.

**Found by.** A tester of the catalog's fixes.

**Cause.** The sweep spared a file for any reader older than the sweep's first look at it, and [readers are remembered](a-reader-that-was-forgotten.md)
for as long as the history.

**Fix.** Only a reader older than the history holds files back. The history speaks for the others.

**Test.** `test_a_reader_of_a_later_snapshot_*` in tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it paused an export for seven histories while its rows were deleted or its table dropped, and changes went
on. Both exports were whole, and the space came back 6 s after the last, with a history of 2 s.
