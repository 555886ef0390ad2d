# A repeat after `RENAME COLUMN` was advised to load its rows again

**How it showed.** The same rows under the same load id were refused as a different load, with the advice to give them another id.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A digest is seeded by the names of the columns.

**Fix.** The refusal, which loads nothing, now says that the same rows look different after a column is renamed or dropped. The digest
is as it was: seeding it otherwise would make every stored receipt differ from its own load.

**Test.** `test_a_repeat_after_a_column_was_renamed_is_not_just_told_to_take_another_id` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it resent the very same bytes over HTTP after a column was renamed, and after it was renamed back. Both were acknowledged
as repeats, with the rows in once, so the refusal itself was not reached.
