# Workers of another release seemed to be down

**How it showed.** In a rolling upgrade from `255d56e`, the new coordinator said only that its workers had fallen silent, and that they could be given up with `--trust-catalog`.

**Found by.** A tester of the operator's tools.

**Cause.** A coordinator cannot tell a worker that turns it away from one that is down, and the runbook did not say that this release has a new protocol.

**Fix.** Only in words: the refusal says that the workers need the same release, and the runbook says to stop all nodes. Two attempts to name the mismatch failed. Neither the calls
to those workers nor their pulses came back as `protocol_mismatch`, perhaps because their older credentials end the handshake first. Nothing is lost by the attempt at a rolling upgrade.

**Test.** None in the suite, which has no other release to start. The tester's script was run with a build of `255d56e`, before the fix and after.

**Cost.** None.

**Who tried to break it.** Nobody yet.
