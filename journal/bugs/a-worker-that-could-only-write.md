# SC06: a worker that could read none of its files was shown as well

**Found by.** A model tester of copies and disks.

**How it showed.** `status` named no node, and counted that worker's copies in each table.

**Cause.** The probe of a disk only wrote.

**Fix.** The probe reads back what it wrote, on coordinators too, whose `/readyz` goes by it. A worker whose inventory finds unreadable copies and no readable one has a `disk_fault` until it reads one, and `status` counts none of its copies.

**Test.** `test_SC06_*` in tests/defects/test_one_sick_machine.py.

**Cost.** A read of 4 KiB with each probe.
