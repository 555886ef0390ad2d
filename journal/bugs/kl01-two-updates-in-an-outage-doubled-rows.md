# KL01: two large updates in a zone's outage doubled rows

**Found by.** A model tester of the fixes to background work, zones and cuts.

**How it showed.** One of two zones was down. Two clients each updated 70% of a table's rows, the second shortly before the first had committed. Both succeeded, and the table of 200,000 rows then had 400,000. It came with the fix of [KI02](ki02-a-deletion-moved-other-rows-into-one-zone.md).

**Promise.** Changes that race take effect as if one had followed the other.

**Cause.** `list_most` in crates/write/src/amend/search.rs takes the counted segments out of what was found. If another writer has meanwhile taken their rows, the next look does not call them changed. So the segment that the first attempt built from them is kept, and is committed.

**Fix.** They stay among what was found until the next look, which calls them changed whatever has become of them.

**Test.** `KL01` in tests/defects/test_outages_and_background_work.py. Its control has both zones up. It passes on 242eba6c.
