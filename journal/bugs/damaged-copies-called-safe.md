# A segment whose every copy was damaged was called safe

**How it showed.** `/metrics` counted it as safe, so no alert fired, and `status` said that repair was waiting for a worker.

**Found by.** A tester of the operator's tools.

**Cause.** Both counted the listed holders that answered.

**Fix.** They also go by what upkeep has seen on the disks. A query that needs such a segment still says `running`, and not `waiting`, which is a known issue.

**Test.** `test_a_segment_whose_every_copy_*` in tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it damaged both copies of a segment, removed both, and damaged one beside a dead worker. The metrics of
both coordinators called it unreachable each time.
