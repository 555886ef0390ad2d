# SG08: an empty worker stayed `bad disk`

**Found by.** A model tester of witnesses and sick machines.

**How it showed.** A worker could read none of its segments. They were dropped and the disk was mended, but `status` went on saying `bad disk`, which kept it out of the replica set.

**Cause.** Only a readable segment ended the fault. And an unreadable one counted even after somebody had deleted its file.

**Fix.** Such a worker with no segment left writes a trial file at each inventory, and reads it past the page cache, as it would a segment. A deleted file does not count.
Ending the fault with the last segment was weighed: repair soon empties such a worker, so a disk that is still bad would then look well.

**Test.** `test_SG08_*` in tests/defects/test_one_sick_machine.py. Both cases fail without the fix.

**Cost.** One synced write of 4 KiB every 5 s, only on an empty worker with that fault.
