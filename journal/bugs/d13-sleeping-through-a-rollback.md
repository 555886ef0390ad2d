# D13: a coordinator that slept through a rollback answered without the load

**How it showed.** One coordinator was paused while a load went through another and the catalog was put back. It woke, and
answered without the load for good.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** It had never seen the load, so the log had not grown shorter. Workers were asked only once, at the start.

**Fix.** Before a change is acknowledged, the other coordinators are made to read it, or given 1.2 s to. A coordinator that has
not read the log for that long has *lapsed*, and its catalog holds back every answer and commit until another coordinator or the
workers have vouched for it. A mirror that is announced to be longer than the log is caught up with at any time. After a lapse it
also checks that the log still has the last entry that it read, and not another of that number. [One gap remained](d13-a-coordinator-that-was-not-told.md), as long as the
half second between announcements: a coordinator that reads the catalog, but is cut off from the one that acknowledges.

**Test.** `test_D13_*` in tests/defects, of which one asks at the instant of waking.

**Cost.** Each acknowledgment waits for a read of the log on each other coordinator, side by side with the mirrors, and for 1.2 s
once if one has just been paused or cut off. After a lapse, queries wait for one more call.

**Who tried to break it.** A second engineer, who did not write it, put all three etcd members back to before a REVOKE under a paused coordinator,
which woke and refused the reader. Pausing or killing nodes one at a time under queries and DDL failed no request to a running coordinator.
