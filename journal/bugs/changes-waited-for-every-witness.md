# SA01, SA02, SA12: changes waited for every witness

**How it showed.** One witness with a read-only disk failed every change, and one whose `fsync` hung stopped them all. One that had been away held them up until it had caught up.

**Found by.** A model tester of disks and repair.

**Cause.** A mirror's I/O error had the catalog's own code, and a change awaited all the witnesses that answered pulses.

**Fix.** A mirror's failure is the worker's. A witness that takes over a second is a laggard: changes do without it if the rest are a write quorum, and it is caught up in the
background (`cluster/witness/mirroring`). Returning at the first quorum would be simpler, but the last witness would then always lag, and a change would have no mirror to spare.

**Test.** `test_changes_go_on_beside_*` and `test_no_change_is_acknowledged_*` in tests/defects/test_sick_disks.py.

**Cost.** Changes pause for a second or so when a witness begins to lag. Until it has caught up, they are on one mirror fewer.
