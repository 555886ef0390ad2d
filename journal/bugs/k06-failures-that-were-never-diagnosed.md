# K06: failures that were never diagnosed

Three of the five were tried again at `437cddb`, by an engineer who had not seen them. **None came back, which proves no cause.**

| What was seen | What may explain it | Tried again |
|---|---|---|
| The `projections` scenario [did not get its projections built](../checks/the-check-of-projections.md#under-faults), on a host with no memory left | The leader's pause after a failed step doubled up to 205 s, and now stops at 3.2. A projection that loads outran never caught up, which [is mended](h32-a-projection-that-is-outrun.md). | Under three trickles, with workers killed, paused and stalled for 150 s, a projection was current 2 s after the last load. |
| Several Rust tests failed on such a host | A node refuses work when its machine has no memory free, as it should. | Not tried: it would have starved the host's other users. |
| A new catalog member [ended as it started](in-catalog.md) | Nothing. `cluster up` now says how a process ended. | 120 clusters of three members, four at a time, at a load average near 190. Every node came up. |
| TPC-DS query 22 failed at scale 10, and has since been right there | Nothing. How it failed was not written down. | At scale 1, on nodes of 600 MiB, it ran over ten times and equalled DuckDB. Scale 10 was not run, for want of disk. |
| Five errors in 1,361 queries [on 1,000 workers](../checks/runs-on-separate-machines.md) | Queries in that run failed for want of memory, on workers of 1.6 GiB. Such a task [now goes to another holder](h18-a-small-worker.md). | Not at that size. |

**Test.** None is expected to fail, since nobody can make one fail. `test_H32_*` and `test_H18_*` have the two causes that are known.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.
