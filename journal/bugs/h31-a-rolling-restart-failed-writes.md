# H31: a rolling restart failed writes

**How it showed.** While one of two coordinators drained, half of the INSERTs failed with `stopping`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The clients never sent a write elsewhere, even one that had been refused before any work.

**Fix.** The terminal and Python tell a request that never began, since it was refused or could not connect, from one whose reply
was lost. An export moves on too.

**Test.** The two `test_H31_` tests in tests/defects/test_liveness.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, wrote from the terminal and Python through a rolling restart.
None of 193 writes failed, and each was stored once.
