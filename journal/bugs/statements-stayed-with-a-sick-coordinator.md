# SC05, RF04: work stayed with a coordinator that could not do it

**Found by.** Model testers of copies and disks, and of the core.

**How it showed.** An INSERT failed on a coordinator with a read-only disk, and an undo on one that had lost the catalog, though another was well. On a disk that damaged writes, CREATE TABLE AS ran for ever. No projection with a join was built while the leader's disk was full.

**Cause.** The INSERT's error came after its reply had begun, and the command took any refusal of an undo for one in doubt. A damaged spill was tried again without end. A full disk did not count in the choice of leader.

**Fix.** A coordinator that knows of its disk's fault refuses new rows, and exports of large segments, before it replies. `disk_failed`, `disk_stuck` and `cut_off` always mean that nothing was changed, so the command takes such a statement to another.
An undo moves on like any refused change. A damaged spill counts as a fault of a disk. A coordinator with no room to spill gives way as leader.

**Test.** `test_SC05_*`, `test_RF04_*`, `*_damages_writes` and `test_an_undo_*` in tests/defects/test_one_sick_machine.py.

**Cost.** A change that fails for a passing reason probes the disk.
