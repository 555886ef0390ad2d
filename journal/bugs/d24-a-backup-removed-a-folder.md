# D24: a backup removed the user's own folder

**How it showed.** `backup DIR` deleted `DIR/unfinished`, with all that was in it. So did a worker.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Opening a store cleared the folder in which it keeps drafts.

**Fix.** Only files that are named as drafts are removed. An export, which would have replaced a pipe or a device, refuses one.

**Test.** `test_D24_` in tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, backed up into a folder with the user's files under `segments`
and `quarantine`. They stayed.
