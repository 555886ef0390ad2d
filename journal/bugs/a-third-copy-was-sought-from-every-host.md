# JN04: a small write asked every host for its third copy

**Found by.** A model tester of partial cuts.

**How it showed.** With two of its three homes cut from ten other workers, an `INSERT` of one row took 102 s.

**Cause.** `delivery/spread` asked each other host in turn, for 3 s, and did so three times over.

**Fix.** The third home fetches its copy [through a coordinator](../detours.md). Where it cannot, an output that two workers have been unable to fetch is offered to no more, provided that it is on enough hosts and zones.

**Cost.** Such a write has two copies until repair makes the third.

**Test.** `JN04` in tests/defects/test_cuts_between_workers.py, and `third_copy` in test_detours.py.
