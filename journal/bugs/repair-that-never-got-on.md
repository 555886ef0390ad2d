# SA03, OA15: repair never got on

**How it showed.** Segments stayed short for good when their next host could not write. And under small loads, a pass over tens of thousands of segments was always refused as `swept`.

**Found by.** Model testers of disks and of the operator's tools.

**Cause.** Only `disk_full` had a target passed over. A pass had no bound on copies that needed only checking, and committed once, at its end.

**Fix.** A worker that fails in a pass and takes no copy is passed over, for 2 s at first and up to 30 s. A pass commits every half second of work, and ends after five.
A step that a sweep overtakes, as one over a large segment may be, has its promises renewed and commits again.

**Test.** `test_lost_copies_are_made_again_*` and `test_repair_records_copies_*` in tests/defects/test_sick_disks.py.

**Cost.** Up to two entries of the catalog a second during a repair, for one. A passing failure can send copies to a stand-in, from which they move back.
