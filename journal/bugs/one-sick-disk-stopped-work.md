# SA04, SA07 to SA11: one sick disk or link stopped work

**How it showed.** Beside a disk that hung, projections, loads and exact-only queries never ended. Beside a read-only one, a spill failed as `out_of_memory`, and a large answer was computed for ever.
A load failed beside one worker that reached no other.

**Found by.** A model tester of disks and repair.

**Cause.** Only workers watched their disks, and only their calls for segments. A builder was not blamed for a parcel that nobody could fetch.

**Fix.** Every node has one guard of its disk (`cluster/disk`). Libraries' calls cannot be timed, so it also probes the disk. Spools, mirrors and segments wait under the guard.
An exact query asks after its workers' disks every 5 s, and after an I/O error or a want of memory, and leaves out the bad ones. If it is the coordinator's, the query fails with
`disk_failed` or `disk_stuck`, and the client goes elsewhere. `status` and `/readyz` say so. A builder whose parcel was stranded is chosen last. A quota counts as a full disk.

A model tester then found that a disk whose writes hung refused sound reads, and so backups (SC02). Reads go by the deadlines of reads.

**Test.** tests/defects/test_sick_disks.py.

**Cost.** A worker syncs a few bytes at each inventory, and any node at most every 5 s for `status` or long work. A hang is noticed only after 10 to 60 s.
