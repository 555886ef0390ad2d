# RD02: the copies on a dead disk went on counting

**Found by.** A model tester of the core.

**How it showed.** Every open and write on one worker's disk gave EIO. `status` said `bad disk`, but no segment was short, and none was copied. Wiping a second disk then lost rows.

**Cause.** An inventory listed names, which the kernel gave from its cache. The scrub read the mapping of an open segment, and so the page cache.

**Fix.** Each inventory reads the start of one copy from the disk itself, and of all if that fails. So does every check of a copy. One that could not be read is tried again at each inventory, so a passing fault of every disk ends by itself.
Going by the failed probe would have been wrong both ways: a read-only disk has sound copies, and one that takes writes may have none.

**Test.** tests/defects/test_upkeep_beside_bad_disks.py, `RD02`.

**Cost.** One small read on each worker every 5 s.
