# KL03: wishes that had expired still counted as background work

**Found by.** A model tester of the fixes to background work, zones and cuts.

**How it showed.** A join was cancelled, and its table was dropped. `has_background_work` was still true 70 s later, on an idle cluster. That field is new.

**Promise.** It is false once a worker has no background work left (docs/layouts.md).

**Cause.** After a cancel, `attend` in crates/scheduler/src/governor.rs waits for the next lease, and does not look again at whether anything is due.

**Fix.** Work that waits for the next query, or for room on the disk, is not reported. It costs nothing.

**Test.** `KL03` in tests/defects/test_outages_and_background_work.py. Its control does not cancel.
