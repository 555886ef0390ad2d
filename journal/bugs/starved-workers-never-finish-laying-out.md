# JS09: starved workers never finish laying a join out

**Found by.** A model tester of the limits, on one host.

**How it showed.** On 40 workers on one core, a join's first asking had no estimate after 80 s.

**Cause.** Laying out runs at the priority of the threads that renew its lease. Five tasks in six lost theirs, and their work was thrown away.

**Test.** tests/defects/test_limits.py, `JS09`.

**Open.**
