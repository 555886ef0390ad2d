# Undoing two replacements, the older first, lost the rows that they replaced

**How it showed.** Two loads replaced the same range with rows that lay outside it. Both were undone, the older first, and the range stayed empty. A random model of the table, checked against DuckDB, found it.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The second had replaced nothing when it landed, so its undo only dropped its own rows. But undoing [the first](d22-undo-after-a-neighbours-correction.md) had brought rows back, and made the second's deletion again on them.

**Fix.** A replacement is undone by replay whenever an earlier load has been undone since it landed.

**Test.** `test_two_replacements_of_the_same_rows_are_undone_oldest_first` in `tests/defects`.

**Cost.** Such an undo needs that earlier load to be in history still, and is refused otherwise.

**Who tried to break it.** A second engineer, who did not write it, had three writers load, replace, correct and undo at random in one table, each against a model, while workers, coordinators and etcd members were killed and paused. No row differed.
