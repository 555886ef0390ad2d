# H30: a long export was swept from under

**How it showed.** An export of a table broke off if it outlasted `--history-seconds`, and the table was corrected or compacted meanwhile.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only queries kept their snapshots from the sweep, and each file was located through the history.

**Fix.** An export pins its snapshot for as long as it runs, and locates files from its own list of segments, or else [by asking](p09-segments-that-moved.md).

**Test.** `test_H30_*` in `tests/defects/test_liveness.py`.

**Cost.** Replaced files stay on the disks until the oldest export ends.

**Who tried to break it.** A second engineer, who did not write it, held an export up over a growth of the partitions, a DELETE, a new worker, a retirement and the loss of a worker, with 2 s of history. All 3 million rows came.
