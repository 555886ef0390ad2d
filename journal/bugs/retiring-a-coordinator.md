# A coordinator's retirement was reported wrongly

**How it showed.** `ballpark retire` ended with "there is no worker", though it had taken effect. And it takes a coordinator that is running without a word, which goes on serving and is no longer listed.

**Found by.** A tester of operations.

**Cause.** After 1.5 s with no reply the request was sent again, and found no coordinator of that name.

**Fix.** The command waits for as long as the coordinator that it asked is alive.

A coordinator that answers is not retired, since nobody would tell it of changes or ask for its history. One that is paused or cut off cannot be told from one that has stopped, and [stops when it reads of it](retired-nodes-that-lingered.md).

**Test.** `test_a_slow_retirement_*` and `test_a_coordinator_that_is_running_*` in tests/defects/test_remnants.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it retired stopped coordinators, one of them while another was paused, and a name that was nobody's. Each was reported truly.
