# Upkeep panicked while its coordinator was stopping

**How it showed.** Once, after `stopping`, the thread `upkeep` panicked on a timer of the runtime that was shutting down.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The thread was told to stop, and nobody waited for it. It polls its duties once more when it wakes.

**Fix.** The coordinator joins the thread before it returns.

**Test.** `test_a_coordinator_that_stops_waits_for_its_upkeep` in tests/defects/test_catalog.py holds the thread still, and requires the process to wait for it.

**Cost.** A stop waits for the pass that upkeep is in the middle of.

**Who tried to break it.** A tester who did not write it stopped a coordinator ten times at random moments, nine of them on one core. Each took 0.1 s, and
none panicked.
