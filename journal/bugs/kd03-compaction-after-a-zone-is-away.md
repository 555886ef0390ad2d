# KD03: compaction moves old rows into one zone once the other is away

**Found by.** A model tester of the fixes for taking changes back.

**How it showed.** With two zones, one was down for longer than `--away-seconds`. A small load was merged with three that had been in both zones. The other zone's disks were then lost, and the first came back. The three loads had no copy, though their files were whole on its disks. With no merge they are found again.

**Promise.** With two zones, the loss of either loses no row. The limits except only changes that were made while a zone was down.

**Cause.** crates/replication/src/upkeep/zones.rs goes by the holders that the catalog lists, and repair stops listing those that are away. It is what the fix of KC02 left.

**Fix.** Open.

**Test.** `KD03` in tests/defects/test_taken_back_again.py.
