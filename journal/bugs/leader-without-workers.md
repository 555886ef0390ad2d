# Upkeep was led by a coordinator that reached no worker

**How it showed.** The first coordinator reached the catalog and the others, but no worker. It kept the lead, so nothing was repaired.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Being able to lead meant only reaching the catalog.

**Fix.** One that most workers are silent to, and that another coordinator does better than, says that it cannot lead.

**Test.** `test_upkeep_is_not_led_by_a_coordinator_that_reaches_no_worker` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, cut the first two of three coordinators from the workers, and killed a worker. The third led, and made the copies again, so that the table outlived a second loss.
