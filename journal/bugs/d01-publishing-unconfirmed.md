# D01: a load in parts was acknowledged without asking any holder

**How it showed.** Two of four machines were destroyed after a `--replace` had staged its rows. It exited 0 with segments on no disk, and the table could never be read again.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Publishing counted the names that the catalog listed, and the catalog lists a holder long after it is lost.

**Fix.** The staged segments are adopted into a delivery and confirmed like a plain load's, which also makes any copy that is missing. The catalog refuses a publication unless each segment that it moves was just confirmed on enough hosts that still stand. A publication is retried by the same code as a load. A DELETE that finds no rows now waits for the witnesses too, since an earlier attempt that is not yet safe may be the reason.

**Test.** `test_D01_*` in `tests/defects`.

**Cost.** One more round trip for each partition when a load is published.

**Who tried to break it.** A second engineer, who did not write it, wiped and restarted holders, and removed staged files, just before the last step, and ran hundreds of loads in parts and
replacements while workers, coordinators and etcd members were killed and paused. Those held. Files that were damaged in place [did not](staged-rows-that-had-rotted.md).
