# `grow` and CREATE PROJECTION failed with one host up

**How it showed.** After the fix of D12 they took effect, and failed with `outcome_unknown`. Three tests had been changed to expect that.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Every change was held to the rule for rows and rights. But a rollback of these changes no answer, and whatever is loaded
afterwards has them mirrored with it.

**Fix.** They are still sent to the witnesses, and are acknowledged if that fails. The three tests are as they were.

**Test.** `test_D12_a_change_of_layout_needs_no_witness_and_its_rollback_changes_no_answer` and `test_J08_*` in tests/defects, and one
each in `growing.rs` and `projections.rs`.

**Cost.** One that was acknowledged with one host up has to be made again, if the catalog is rolled back before another returns.

**Who tried to break it.** A second engineer, who did not write it, grew the partitions and dropped a projection with one host of four up, and then lost the catalog. Sums and a self-join were right after the next load, and `retire` was not acknowledged.
