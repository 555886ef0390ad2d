# JN04: a small write asks every host for its third copy

**Found by.** A model tester of partial cuts.

**How it showed.** With two of its three homes cut from ten other workers, an `INSERT` of one row took 102 s.

**Cause.** `delivery/spread` asks each other host in turn, for 3 s, and does so three times over.

**Test.** tests/defects/test_cuts_between_workers.py, `JN04`.

**Open.**
