# H10, P05: UPDATE and DELETE ran on after their cancel

**How it showed.** Workers stayed busy for 7 to 14 s after the cancel, to the end of every segment that they had begun.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Counting and rewriting ran on threads that had nothing to look at, and under no lease.

**Fix.** Work that is put on a pool or a blocking thread is told when nobody waits for it (`memory/overseer.rs`), and every expression asks between
its steps. Both requests of a correction are leased, so they also stop when the cancel cannot arrive.
While the client is out of reach they are put off, and what has been rewritten is kept.

**Test.** `test_H10`, `test_P05`, and a paused coordinator and a client that is cut off in `tests/defects/test_runaways.py`.

**Cost.** Both requests are tasks in the node protocol. A coordinator that stalls for over a second has the rewrites that were under way done again.

**Who tried to break it.** A second engineer, who did not write it, left two dear UPDATEs and an INSERT. The nodes were idle 2 s later, and the table was unchanged.
