# S25: the machine's other users could read the history

**How it showed.** The history's file and a local cluster's logs had the mode 644.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** They were made with the default mode.

**Fix.** They have 600, and the history's folder 700. Those that were made open are closed when next written.

**Test.** `test_S25_*` in `tests/defects/test_security.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, listed all that others could read in a used cluster's folder and its backup, and found only empty locks.
