# A running witness never noticed that its mirror had rotted

**How it showed.** A damaged entry stayed in the mirror, which went on counting as a copy until the worker was restarted.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A mirror was read whole only when it was opened.

**Fix.** The worker reads it again every 5 s, or less often if it is large, and begins it again if it is damaged. Its next
announcement makes the coordinators send it all anew.

**Test.** `test_a_mirror_that_rots_under_a_running_witness_is_made_again` in tests/defects.

**Cost.** About half a percent of a core on each worker with a mirror, at most.

**Who tried to break it.** A second engineer, who did not write it, took the last entry, the lineage, all entries and the whole folder from two running witnesses, and cut their checkpoints short. Nine seconds after each, the catalog and the third witness were lost, and every row came back.
