# W66, RB15, TC06: readers and transactions lost their files while their coordinator was silent

**Found by.** Model testers of the core and of transactions.

**How it showed.** An export broke off, and a `COMMIT` failed, after their coordinator had been paused or cut off from the others.

**Cause.** The leader learned what another coordinator was using only by asking it. It forgot a silent one's readers after a while, and its uncommitted files at once.

**Fix.** Each coordinator leaves a note with three workers (`upkeep/notes`). One that is cut off goes on renewing it. If it is no longer renewed, the files that it covers are kept until the coordinator's address refuses
connections, it is retired, a disk is down to its reserve, or a day has passed. A pause cannot be told from a lost machine, so some limit must be. Keeping every file while any coordinator is silent would need no notes, but one lost machine would then fill the disks.
A leader whose history does not go back to the note keeps the files that are on the disks when it reads that. At first it kept every file, which a model tester found (SG03).

**Test.** tests/defects/test_silent_coordinators.py.

**Cost.** With several coordinators, an export and each write in a transaction wait for one more round trip, of at most a second. A query does not wait, so one that is paused in its first tenth of a second may not be covered. New requests between nodes.
