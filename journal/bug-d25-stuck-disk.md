# D25: one stuck disk held up loads and all repair

**How it showed.** Reads hung on one worker of five, which still answered pings. A load hung, and the copies of a lost machine were never made again.

**Cause.** A coordinator waits for a worker for as long as it is alive, and cannot tell a stuck disk from a long queue.

**Fix.** The worker times every call to its disk. While opening a segment has taken over 10 s, or anything else over 60 s, it fails the builds, copies, counts and inventories that would wait. Loads then go to the next host, and upkeep takes it for absent.

**Test.** `test_D25_*` in `tests/defects`.

**Cost.** A disk that is merely that slow is passed over too, until the call ends.

**Who tried to break it.** Nobody yet.
