# JM02, JN03: a query stays without its workers after a cut has healed

**Found by.** A model tester of partial cuts.

**How it showed.** A query that takes seconds failed with `too_large_to_spill` after the healing, or ran for minutes on a few workers.

**Cause.** The exact-only path halves its members, and bans both ends of a broken link, and never takes either back.

**Test.** tests/defects/test_cuts_between_workers.py, by those ids.

**Open.**
