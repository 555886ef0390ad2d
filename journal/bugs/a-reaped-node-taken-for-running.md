# The fault suite could take a node that was being reaped for a running one

**How it showed.** A checker of promises reported that a worker had died. Its log showed that the checker had killed it while setting up, and never started it again.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A process counted as dead only in the state `Z` with one thread. While it is reaped its state is `X`, and it has none. So a node that had just been
seen dead could be seen running, and was then not started. The fault suite had the same test, and would have failed `nodes_stay_up` now and then.

**Fix.** `tests/faults/cluster.py` counts that state as dead too. No limit or rule has changed.

**Test.** None in the suite. Of 18,000 processes that were watched as they were reaped, the old test saw the dead run again 885 times, and the new one never.

**Cost.** None.

The change was read by an engineer who did not write it, and is as strict: a process that is being reaped has ended.

**Who tried to break it.** A second engineer, who did not write it, watched 2,000 more processes end and be reaped. None was seen to run again.
