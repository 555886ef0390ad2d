# D25: one stuck disk held up loads and all repair

**How it showed.** Reads hung on one worker of five, which still answered pings. A load hung, and the copies of a lost machine were never made again.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A coordinator waits for a worker for as long as it is alive, and cannot tell a stuck disk from a long queue.

**Fix.** The worker times every call to its disk. While opening a segment has taken over 10 s, or anything else over 60 s, it fails the builds, copies, counts and inventories that would wait. Loads then go to the next host, and upkeep takes it for absent.

**Test.** `test_D25_*` in `tests/defects`.

**Cost.** A disk that is merely that slow is passed over too, until the call ends.

**Who tried to break it.** A second engineer, who did not write it, made every `fsync` hang on one worker, whether a witness or not. The first load waited its 60 s and succeeded. A DELETE, a copy, a replacement, a backup and a DROP then took under 3 s each.
