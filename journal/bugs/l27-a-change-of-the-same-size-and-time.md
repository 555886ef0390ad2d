# L27: sync missed a changed file

**How it showed.** One of the same size and date left it in step.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A version was the size and the time of modification, which a program can set.

**Fix.** It also has the time at which the inode changed. Versions that were recorded without that are compared without it.

**Test.** `test_L27_` in tests/defects/test_lake.py.

**Cost.** A `chmod`, a new hard link or a move to another disk counts as a change, so `sync` stops, or reloads under
`--follow-deletions`.

**Who tried to break it.** A second engineer, who did not write it, renamed another file of the same size and date into its place.
`sync` stopped.
