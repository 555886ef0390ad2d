# KL06: an undo moved other rows into one zone

**Found by.** A model tester of the fixes to background work, zones and cuts.

**How it showed.** An upsert of one row was undone while one of two zones was down. The other zone's disks were then lost. All 100,000 rows of the table were listed as lost, though they had been in both zones and nobody had changed them. 242eba6c does the same.

**Promise.** With two zones, the loss of either loses no row. The limits except only the changes that were made while a zone was down.

**Cause.** `bring_back` in crates/write/src/correct/undo.rs builds a segment again if it has had a mask, on the workers that answer. The fix of [KI02](ki02-a-deletion-moved-other-rows-into-one-zone.md) covers only corrections.

**Fix.** Such an undo is refused while only one zone answers, and changes nothing.

**Test.** `KL06` in tests/defects/test_outages_and_background_work.py. Its control has both zones up.
