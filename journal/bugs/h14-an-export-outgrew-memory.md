# H14: an export outgrew the memory

**How it showed.** A table with texts of 1 KB took a coordinator to 1.2 GB under `--memory=256`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Four whole segments were held both as files and decoded, a row group had a million rows however wide, and exports were
not counted.

**Fix.** A large segment passes through the coordinator's disk, for a backup too. It is decoded a few megabytes at a time, row
groups end by bytes, and exports beyond what fits wait their turn.

**Test.** The two `test_H14_` tests in tests/defects/test_liveness.py.

**Cost.** An export decodes on one thread. A segment over a 128th of the coordinator's memory needs room on its disk. From 2 to 16
exports run at once.

**Who tried to break it.** A second engineer, who did not write it, held every turn with two slow readers, which stopped all other
exports (bug-slow-exports-held-every-turn.md).
