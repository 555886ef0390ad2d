# An undo brought back rows that had been deleted since

**How it showed.** A load replaced some rows, a DELETE of those rows found none, and the load was undone. They came back, unless that DELETE had happened to match some other row too. An UPDATE was missed in the same way.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A correction that matched nothing wrote no entry, so a [replay](d22-undo-after-a-neighbours-correction.md) knew nothing of it.

**Fix.** It is recorded while the table has a replacement that can still be undone. A correction without a condition can now be made again too.

**Test.** `test_replaced_rows_come_back_as_a_correction_that_matched_nothing_would_have_left_them` in `tests/defects`.

**Cost.** For `--history-seconds` after a replacement, a correction of no rows writes an entry, and such an UPDATE has the table's projections built again.

**Who tried to break it.** A second engineer, who did not write it, had three writers load, replace, correct and undo at random in one table, each against a model, while workers, coordinators and etcd members were killed and paused. No row differed.
