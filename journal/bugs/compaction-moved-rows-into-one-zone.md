# Compaction moved old rows into one zone (KC02)

**Found by.** A model tester of the operator's tools.

**How it showed.** With two zones, the workers of one were down for some seconds after a `grow`. The other zone's disks were then lost. A table that had been in both, and that nobody had written to, had no copy left, though its old files were still on the first zone's disks. A merge of four small loads did the same to the three that had been in both zones.

**Promise.** With two zones, the loss of either loses no row. The limits except only changes that were made while a zone was down.

**Cause.** `can_replace` in crates/replication/src/upkeep/compact.rs asks only that the inputs can be reached. The outputs go to the workers that answer, and replace inputs that are in more zones. By the code, purges and merges of masks do so too.

**Test.** `test_KC02_*` in tests/defects/test_upkeep_and_restores.py. Its control leaves out the `grow`.

**Fix.** `upkeep/zones`: a merge of segments or of masks is not committed if files that were in two zones would be replaced by one that is in one. Nor is it begun while only one zone answers.

**Cost.** While all zones but one are down, older files are not merged, split or purged. New ones are.

**Left.** Once the zone has been away for `--away-seconds`, repair stops listing its copies, and compaction goes on.
