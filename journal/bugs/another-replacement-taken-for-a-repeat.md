# A replacement of other rows was taken for the repeat of an interrupted one

**How it showed.** `load --replace-where` was interrupted after its rows had gone in. The same files with another condition then deleted nothing, and the command exited 0.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [The note of a load's id](d07-long-load-run-again.md) was named after all of the command but what it replaces.

**Fix.** Its name now depends on that too.

**Test.** `test_D07_a_command_that_replaces_other_rows_is_no_repeat_of_the_interrupted_one` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, followed the interrupted command with a plain load, a whole replacement, a changed file, an undo and a DROP. Each did what it was asked.
