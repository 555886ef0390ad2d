# H22: a shuffled join on full disks never ended

**How it showed.** A shuffled join that outgrew `--shuffle-memory` said `running` or `waiting` for ever.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A parcel that could not be spilled was a passing fault, and was tried again on the same disk.

**Fix.** The query goes on by the exact-only path, which answers or fails with `too_large_to_spill`.

**Test.** `test_H22`.

**Cost.** Such a query has no more estimates, and says so.

**Who tried to break it.** A second engineer, who did not write it, filled the disk of one worker of three, under `--shuffle-memory=16`. A shuffled join and four other queries were right.
