# A slow attempt at a load brought it back after an undo

**How it showed.** One attempt stalled. Its retry was acknowledged and then undone. The first then went in.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** An undo frees the load id.

**Fix.** A load is refused, with `load_undone`, if its id was undone after it began.

**Test.** `test_a_slow_attempt_does_not_bring_back_a_load_that_was_undone` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, put a renaming and a drop in the undo's place, and [the slow attempt went in](a-resent-load-after-a-renaming.md).
