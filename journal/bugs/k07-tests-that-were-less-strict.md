# K07: tests that had been changed, and were not yet as strict

**How it showed.** When projections came, the scenarios of cancels [were changed](../a-steady-layout.md#a-build-is-not-a-cancelled-querys-work), and left three gaps. Three tests of many workers also had their partitions pinned, with no review.

**Found by.** The reviewer of that change, and a reading of the history.

| Gap | Closed by | Checked |
|---|---|---|
| Nothing cancelled during a build | `cancels_in_company`, which fails if the build had already ended, or never does | It passed at `437cddb`: 4.2 cores before, and 0.04 after. |
| Nothing showed that `cancels_auto` reads a projection | It fails unless one of its queries is planned on one | `test_judge.py` plants a lie for that rule, and for both above. |
| `make test` had only the fixed layout | It runs `cancels_auto` too | |

**The pins, reviewed by an engineer who did not make them.** They are as strict. Until `b25c9d2`, a cluster had twice as many partitions as workers, rounded up to a power of two, and from 32 to 256.
That is 64 for the 20 workers of the exact-only test, and 128 for the 40 of the merge tree and the 60 of `stragglers`. Those are the numbers that `a531bb4` pins, and it changes nothing else in them.

**Cost.** `make test` has one more scenario that needs every core.
