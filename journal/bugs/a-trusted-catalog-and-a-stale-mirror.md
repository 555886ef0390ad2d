# With `--trust-catalog`, an empty catalog gave up a load that running workers had

**How it showed.** The catalog was lost, and its coordinator started with the flag. The first worker to announce itself had missed
a load. With every worker up, the count was 1,000 for 1,005.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A trusted catalog served as soon as it had any entry. Its next entry then overruled the longer mirrors.

**Fix.** It waits for the workers as any other does, until none has come for 2 s. Then it asks every worker that the log lists, and waits for each that shows signs of life.

**Test.** `test_D15_a_trusted_catalog_that_is_empty_does_not_stop_at_the_first_mirror` and `test_a_trusted_catalog_waits_for_a_running_worker_*` in tests/defects.

**Cost.** With the flag and two hosts down, a coordinator starts 2 s later. A worker that is down, paused or cut off until then is still overruled.

**Who tried to break it.** A second engineer, who did not write it, gave the flag to two coordinators at once, on a catalog that was old and not empty, with one stale witness among four workers. Both had the load.

## W02: workers that were only paused or cut off

**Cause.** The flag was taken as the operator's word that every silent worker was gone for good, though it never said which those were.

**Fix** (`witness/trust`). It gives up only the workers whose addresses refuse a connection or have another process, and those that `--lost-workers` names, by themselves or by their hosts or zones. The refusal says whom it waits for.

To have every lost worker named was weighed. It would also save a worker that has a sound disk and has not been started. But that is the very case for which the flag has been documented, and every runbook would break.

**Test.** `test_W02_*`, which now goes on both ways: a worker wakes and the load is there, or both are named and it is given up.

**Cost.** After the loss of whole machines, the operator must name them. A firewall that rejects looks like a worker that is stopped.
