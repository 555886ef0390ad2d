# KL05: one link that stayed cut held up a query for good

**Found by.** A model tester of the fixes to background work, zones and cuts.

**How it showed.** Ten workers were cut into halves, with no detour. An exact query that one node cannot spill said `waiting`. The cut then healed but for one link. The same query, sent anew, was answered, while the first went on waiting.

**Promise.** A query does without the workers that are cut, and waits only if the others cannot do it (docs/overload.md).

**Cause.** In crates/exact/src/query.rs, the ends of a cut only add up, and a query takes its workers back only once no link is cut. Until then it repeats its attempt with no member. By the code, a query that has seen six healings waits for 32 s of calm but looks for only 30 s, and so never goes on.

**Fix.** A query that has nothing left to try begins afresh with all its workers every 30 s. The calm that it waits for is 16 s at most.

**Test.** `KL05` in tests/defects/test_outages_and_background_work.py. Its control heals every link.
