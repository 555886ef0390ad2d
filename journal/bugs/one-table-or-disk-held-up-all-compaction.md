# N18: one table, or one hung disk, held up all compaction

**Found by.** Model testers of sick disks and of partial cuts, the second from the code.

**How it showed.** A compaction that needed a worker whose syncs hang waited 60 s, until the disk counted as stuck. A correction waited 4 s for its build there, and 4 s more for its copy. While one table's round lasted or kept failing, no other table was compacted, or each only every 10 s.

**Cause.** Optional work repeated nothing, since it is late whenever a worker has better to do. A builder that had been overtaken was still asked for a copy. The tables were done in one loop, with one pause after any failure.

**Fix.** Late optional work is repeated elsewhere if that worker takes over a second to sync a block. A builder that is overtaken with a small write counts as a laggard. The survey, which repair waits for, makes do with such a worker's last inventory. `upkeep/tables` lets the next table begin after 5 s, up to four at once, and pauses only the table that failed.

**Cost.** A compaction beside a disk that is merely very busy may put a copy elsewhere, which rebalancing moves home later.

**Left.** The first inventory since a worker or a leader started is still waited for. A projection's join is not repeated.

**Test.** `N18` in tests/defects/test_late_writers.py, and the unit test of `upkeep/tables`.
