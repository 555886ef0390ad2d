# JS09, N22: starved workers never finished laying a join out

**Found by.** A model tester of the limits, on one host. A rehearsal on 128 workers had shown the like as they began to deal.

**How it showed.** On 40 workers on one core, a join's first asking had no estimate after 80 s.

**Cause.** A worker of one thread began five more for layouts 300 ms into its first task. Tasks then took seconds, their leases ran out in wall time while nobody
could hear a renewal, and their work was done again at cold holders, which began to lay out too. Pulses took about half of the core throughout.

**Fix.** [One governor](../one-governor.md): background work shares one pool, and begins behind the urgent tasks that came first. A lease counts only the time that its worker was awake for.

**Tests.** tests/defects/test_limits.py, `JS09`. The unit tests of `scheduler/governor` and `transport/lease`. The fault scenario `many_workers_starved`.

**Cost.** A layout begins up to 10 s later. On that one core, two of six askings were answered within 40 s, and the rest not within 75 s.
