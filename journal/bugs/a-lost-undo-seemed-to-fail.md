# An undo whose reply was lost seemed to have failed

**How it showed.** Its coordinator was paused, and the command said only that it did not answer. A sibling of D26.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only statements were given the warning.

**Fix.** `undo` says too that it may have taken effect.

**Test.** `test_an_undo_whose_reply_is_lost_` in tests/defects/test_writes.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it paused the coordinator, sent an `undo`, and killed the coordinator. The command said that it may have taken effect.
Nothing else was tried.
