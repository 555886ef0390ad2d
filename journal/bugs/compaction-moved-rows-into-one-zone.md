# Old rows were moved into one zone (KC02, KD03, KI02, KI11)

**Found by.** Model testers of the operator's tools, and of the first fix.

**How it showed.** With two zones, the workers of one were down. The other zone's disks were then lost. Rows that had been in both, and that nobody had changed, had no copy left, though their old files were still on the first zone's disks. They had been rewritten:

- by a split after `grow`, or a merge of small loads (KC02);
- by the same once the zone had been down for `--away-seconds` (KD03), or at once after an `UNDROP` (KI11);
- by a `DELETE` of most of their segment. A retention's mask did as much harm (KI02).

**Promise.** With two zones, the loss of either loses no row. The limits except only changes that were made while a zone was down.

**Cause.** New files go to the workers that answer, and replaced files that were in more zones. The first fix compared the zones of the listed holders. But repair stops listing a zone that is away, and `UNDROP` lists only the holders that answer.

**Fix.** `upkeep/zones` takes every file to be in two zones, unless the leader has seen it appear during the outage. No merge of such files is begun while only one zone answers, or committed into one. A correction that finds only one zone masks its rows, however many of their segment they are. A retention then deletes only whole segments.

**Tried first.** Repair kept the away zone's holders listed. That needs no memory in the leader, and mended KD03, but not KI11. It also changed what `status` says of a worker that is away.

**A fault of the fix (KL01).** A model tester saw that the search forgot the segments which it was to look at again. If another writer changed them just then, what had been built from them was kept, and rows were doubled. They now stay among its findings until the next look.

**Cost.** While all zones but one are down, older files are not merged, split or purged, until the others return or are retired. A new leader counts all files as older. A large correction builds its segments once in vain.

**Left.** A correction lists 8 million rows at most, and builds the segments of any more again. [An undo](kl06-an-undo-moved-other-rows-into-one-zone.md) builds a masked segment again too.

**Test.** `KC02` in tests/defects/test_upkeep_and_restores.py, `after_a_long_outage` in test_taken_back_again.py, `KI02` and `KI11` in test_operators_again.py, test_last_copies.py, and `KL01` in test_outages_and_background_work.py.
