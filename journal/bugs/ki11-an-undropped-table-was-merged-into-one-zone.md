# KI11: a table that was brought back in an outage was merged into one zone

**Found by.** A model tester of the operator's tools.

**How it showed.** One of two zones was down for some seconds. A table of three small loads was dropped and undropped, and took a fourth. The other zone's disks were then lost, and the first came back. All 400 rows had no copy, though 300 had been in both zones.

**Promise.** With two zones, the loss of either loses no row. While only one zone answers, compaction leaves alone the files that are in another too (deploy/README.md).

**Cause.** `Snapshot::revert` in crates/catalog/src/past/revert.rs lists only the copies that were confirmed just then. crates/replication/src/upkeep/zones.rs goes by that list, as in [KD03](compaction-moved-rows-into-one-zone.md), but here no zone need be away. By the code, `RESTORE` does the same.

**Fix.** Compaction no longer goes by the listed holders alone. [The family's entry](compaction-moved-rows-into-one-zone.md) has the rule and its cost.

**Test.** `KI11` in tests/defects/test_operators_again.py. Its control does not drop the table.
