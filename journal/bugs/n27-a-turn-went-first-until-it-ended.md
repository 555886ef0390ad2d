# N27: a starved query's turn went first until it ended

**Found by.** Reading the code, after a stall of 40 s on 40 machines that was never repeated.

**How it showed.** It was not shown on a cluster. Analysts pass a turn's task that has run for a second, but a turn of many shorter ones kept them all waiting.

**Cause.** A turn's tasks are older than any other, and a worker serves the oldest.

**Fix.** The cluster's own jobs never go twice in a row while a user's wait (`scheduler/fairness`).

**Test.** `a_turn_of_many_short_tasks_alternates_with_the_analysts`, in that file.

**Cost.** A turn can take twice as long on a saturated worker.
