# RD03, RD04, RD05: upkeep waited for one bad disk

**Found by.** A model tester of the core.

| | How it showed, and why | Fix | Cost |
|---|---|---|---|
| RD03 | Rows that only an undo needed stayed on one disk, if their next home was read-only or full. The homes were picked first, and those that could take no copy dropped afterwards. | They are picked among those that can, as for a table's own segments. | None. |
| RD04 | One full worker of four stopped every projection. Its delivery ended at the first home with no room, as a compaction's does. | It passes that home over, and waits only if too few hosts have room. | Those segments are moved once there is room. With no other host for their last copy, repair makes it in the reserve. |
| RD05 | A retention stopped while the leader's disk was frozen, since an exact query makes a folder first. | A coordinator whose disk is at fault leads only if no other can. | Where there are several coordinators, all but the last probe their disks every 5 s. |

**Tests.** tests/defects/test_upkeep_beside_bad_disks.py.
