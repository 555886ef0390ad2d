# JM02, JN03: a query stayed without its workers after a cut had healed

**Found by.** A model tester of partial cuts.

**How it showed.** A query that takes seconds failed with `too_large_to_spill` after the healing, or ran for minutes on a few workers.

**Cause.** The exact-only path halved its members, and banned both ends of a broken link, and never took either back.

**Fix.** With [detours](../detours.md) it seldom loses any. If it does, it asks the workers whom they find silent (`exact/cuts`), leaves all those out at once, and keeps asking. When none is, it begins again with all. One that has nothing left to try also does so every 30 s, since the cut may have healed in part (KL05, which a model tester of this fix read from the code). A want of memory or disk while it is short of workers makes it wait for them. Members that were halved for another reason are also taken back once, for want of disk as for want of memory.

**Cost.** Going back throws an attempt away. So the calm that it waits for doubles with each healing, up to 16 s.

**Test.** tests/defects/test_cuts_between_workers.py, by those ids, and `needs_all_its_workers` in test_detours.py.
