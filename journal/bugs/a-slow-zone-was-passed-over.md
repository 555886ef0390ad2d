# JO14, N03, KC03: a zone that was up was passed over, and a change was lost with the other

**Found by.** Model testers of the operator's tools.

**How it showed.** With one of two zones slow to sync its mirrors, loads were acknowledged, and were gone with the other zone and the catalog. With its disks read-only, the rows too lay in one zone.

**Cause.** A laggard was done without whenever the rest were a write quorum, whatever their zones. For rows, only a full disk counted as an answer.

**Fix.** If all who have an entry lie in one zone, a user's change then waits for any of the slow workers of the others, until none is up. After 30 s it fails with `outcome_unknown`.
That is a step after the quorum, so the proof of the quorums is untouched. Rows are refused if the other zone answers with any fault of its disks.

**Test.** `test_JO14_*`, and `test_KC03_*`.

**Cost.** With two zones, a change is as slow as the fastest worker of the slower one. While all of a zone's disks fail and its workers stay up, no rows can be written.
Layouts, upkeep and the query history wait as before. So does a change with no rows while that zone's disks are full, since a `DROP` must be able to free them.

**KF02.** A model tester of this fix found that it stopped the query history too. The cluster's own loads now go on in one zone (`test_KF02_*`). A user's load still tries for 20 s before it is refused.
