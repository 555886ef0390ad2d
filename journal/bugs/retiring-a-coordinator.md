# A coordinator's retirement was reported wrongly

**How it showed.** `ballpark retire` ended with "there is no worker", though it had taken effect. And it takes a coordinator that is running without a word, which goes on serving and is no longer listed.

**Found by.** A tester of operations.

**Cause.** After 1.5 s with no reply the request was sent again, and found no coordinator of that name.

**Fix.** The command waits for as long as the coordinator that it asked is alive.

**What is left.** One that is running is still retired, though the runbook says to stop it first. No fix was tried. It is listed again at its next start.

**Test.** `test_a_slow_retirement_*` in tests/defects/test_remnants.py. `test_a_coordinator_that_is_running_*` is expected to fail.

**Cost.** None.

**Who tried to break it.** A tester who did not write it retired stopped coordinators, one of them while another was paused, and a name that was nobody's. Each was reported truly.
