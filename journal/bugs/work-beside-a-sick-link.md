# RB07: work did not end beside a worker with a sick link

**Found by.** A model tester of the core.

**How it showed.** A projection stayed at 0% while one worker reached no other. With one worker's large packets lost, a load, an UPDATE and a CREATE TABLE AS of 600,000 rows took 125 s together.

**Cause.** That worker spooled rows which no builder could read, and was given them again at each attempt. And pulses are small, so a node behind a wrong MTU seemed alive, and each call waited 20 s for its connection to break.

**Fix.** A builder reads such a spool through the coordinator, which also serves imports. A worker that has failed to join its segments is given only those that the others leave.
When a link has had no reply for 1.5 s, one pulse is padded to 9 KiB each way. If that is lost, the node is silent until another gets through. The three changes take 16 s.

**Test.** `test_RB07_*` and `*_large_packets_*` in tests/defects/test_one_sick_machine.py.

**Cost.** 18 KiB in 6 s on a link whose requests all wait. The pulse has a new field.
