# Workers of another release seemed to be down

**How it showed.** In a rolling upgrade from `255d56e`, the new coordinator said only that its workers had fallen silent, and that they could be given up with `--trust-catalog`.

**Found by.** A tester of the operator's tools.

**Cause.** A coordinator cannot tell a worker that turns it away from one that is down, and the runbook did not say that this release has a new protocol.

**Fix.** The old workers do not know the authority of a coordinator's certificate, so no call to them gets far enough to learn their protocol, and two attempts that way failed. But they call the coordinator all the time.
So a node that turns away a call in another protocol logs that, and a coordinator that hears too few workers begins its refusal with it. `cluster restart` names the protocol too. `status` still shows such workers as down.
The runbook says to stop all nodes. Nothing is lost by the attempt at a rolling upgrade.

**Test.** `test_a_coordinator_whose_workers_are_of_another_release_*` in `tests/defects/test_catalog.py`, which makes such a call itself.

**Cost.** None.

**Who tried to break it.** A tester who did not write it mixed this release with `255d56e` under inserts. `cluster restart`, the coordinator's log and its refusal each named the protocol, and no row was lost.
