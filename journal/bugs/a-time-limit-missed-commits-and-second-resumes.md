# A time limit missed commits and second resumes

RA09's rest. Found by model testers of the promises and of transactions.

**How it showed.** Under a `statement_timeout` of half a second, a `COMMIT` waited 23 s for a paused worker. A query with no rounds that was resumed twice forgot all but 10 s of its second stream.

**Cause.** Only statements were timed, and a commit is none. A resumed stream never noted its age in its token, since clients take a new token for progress.

**Fix.** A commit is timed as a change is, until it has begun to take effect. A resumed stream notes its age from its third second on, unless it is replaying rounds.

**Test.** `test_a_commit_or_a_sync_that_waits_*` in `tests/defects/test_transactions.py`, and `test_a_resume_does_not_put_back_*` in `test_overtaken.py`.

**Cost.** A commit has the whole limit to itself, so a change and its Sync may take twice that.

**The time of a replay.** During one the token must stay the same: the manual tells programs to keep showing their rows for that long. So each coordinator remembers how long it has replayed
each of its last 4,096 tokens, and adds that at the next resume (`test_RA09_*` in `test_overtaken.py`). A query that is resumed over and over therefore does end.

**What is left.** Another coordinator does not know of that time, so the replays of one token can take the limit once at each coordinator. Telling it would need a field that every client sends back, or trust in wall clocks.
