# KI02: a deletion moved the rows that stayed into one zone

**Found by.** A model tester of the operator's tools.

**How it showed.** One of two zones was down for some seconds, and a `DELETE` took 70% of a table. The other zone's disks were then lost, and the first came back. The other 30% had no copy, though nobody had changed them and their old file was whole. A retention did the same with no statement in the outage, if the zone that was down was the smaller. Where it removed only a day, its mask was lost, and queries of the other 290,000 rows waited.

**Promise.** With two zones, the loss of either loses no row. The limits except only the changes that were made while a zone was down.

**Cause.** A correction that takes most of a segment writes the rest as a new one (crates/write/src/correct). It lacks the check of zones that [compaction has](compaction-moved-rows-into-one-zone.md). A retention need not run then at all.

**Fix.** While only one zone answers, a correction masks its rows and a retention deletes only whole segments. [The family's entry](compaction-moved-rows-into-one-zone.md) has the cost, and what is left.

**Test.** `KI02` in tests/defects/test_operators_again.py. Its controls leave both zones up.
