# A retention could not free a full disk (KC09)

**Found by.** A model tester of the operator's tools.

**How it showed.** Loads filled the workers' disks, and a retention was set to make room. Its reply said that it would remove 6.9 million of 7.4 million rows. None went, not even the files whose rows were all due, and loads went on failing. Only the log said why.

**Promise.** The rows that a retention names go within seconds, and their space comes back sooner if a disk is nearly full.

**Cause.** `expire` in crates/write/src/correct/retention.rs makes one deletion. It needs a mask file for the segments that span the limit, and no room is set aside for that, so all of it fails with `disk_full`.

**Test.** `test_KC09_*` in tests/defects/test_upkeep_and_restores.py. Its control leaves the disks empty.

**Fix.** If the deletion fails for a full disk, the rows go up to the last day at which no segment would be cut, which needs no mask. That does not help where segments overlap all the way back.

**Cost.** None.
