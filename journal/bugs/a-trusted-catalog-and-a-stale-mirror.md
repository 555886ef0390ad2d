# With `--trust-catalog`, an empty catalog gave up a load that running workers had

**How it showed.** The catalog was lost, and its coordinator started with the flag. The first worker to announce itself had missed
a load. With every worker up, the count was 1,000 for 1,005.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A trusted catalog served as soon as it had any entry. Its next entry then overruled the longer mirrors.

**Fix.** It waits for the workers as any other does, until none has come for 2 s. Then it asks every worker that the log lists, and waits for each that shows signs of life.

**Test.** `test_D15_a_trusted_catalog_that_is_empty_does_not_stop_at_the_first_mirror` and `test_a_trusted_catalog_waits_for_a_running_worker_*` in tests/defects.

**Cost.** With the flag and two hosts down, a coordinator starts 2 s later. A worker that is down, paused or cut off until then is still overruled.

**Who tried to break it.** A second engineer, who did not write it, gave the flag to two coordinators at once, on a catalog that was old and not empty, with one stale witness among four workers. Both had the load.

**Why the rest stays (W02).** The flag is the operator's word that the silent workers are gone for good. One that is paused or cut off sends exactly what a dead one does, which is nothing. To wait for it would leave no way to go on after a real loss.
