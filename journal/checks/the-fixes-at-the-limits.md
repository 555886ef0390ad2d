# The fixes at the limits

Model fixers took overload, cuts, memory and long writers, and the rest of the losses, wrong answers and leaks. Three model testers searched `242eba6c` meanwhile, and three more then tried the fixes.
[The known issues](../../docs/known-issues.md) have what is open. The protocol is 19, the catalog's format 19 and the backup's 10.

## What the testers found

| Tester | Finds | Open |
|---|---|---|
| [The core](the-core-on-full-disks.md), in `242eba6c` | KG01 to KG07 | Part of KG05 |
| [Cut clients and sign-in](cut-clients-and-sign-in.md), in `242eba6c` | KH01 to KH15 | Part of KH07 |
| [The operator's tools](the-operators-tools-after-the-first-fixes.md), in `242eba6c` | KI01 to KI15 | Parts of KI02, KI14 and KI15 |
| [The fixes of writers, pairs and capitals](writers-pairs-and-capitals.md) | KJ01 to KJ06 | KJ04. The fix of JU10 caused four, and was undone. |
| [The fixes of restores, `sync` and links](fixes-of-restores-syncs-and-links.md) | KK01 to KK06 | KK06; KK04, a regression |
| [The fixes of background work, zones and cuts](fixes-of-background-work-zones-and-cuts.md) | KL01 and KL03 to KL06; KL02 from reading | KL04, a regression |

[The run on 40 machines](forty-machines-under-faults.md) found two more regressions. [That of the first fixes](../bugs/a-dimension-was-taken-for-a-picked-list.md) is mended. [The other](../bugs/half-the-answers-on-forty-machines.md) is open, has no test, and should be mended before a run on 400.

## What nobody else has tried

- The mends of KL01, KL03, KL05, KL06 and KJ03, the fix of N10, and that of the dimension. Their own tests pass.
- The mend of KL02, which has no test, and the mends of the eight tests that failed in the first whole run.
- The last change to the judge of peers: a merging node reports only its readers as slow.
- Two replaced tests have had no second reader in their last form: `a_dead_worker_leaves` and `leaves_in_the_end`. [The others have](the-changed-tests-at-the-limits.md).

## Scenarios outside `make test`

All ran on a crowded host, on builds that lack the last changes.

| Scenario | First result |
|---|---|
| `many_workers_starved`, 128 workers | Passed. Around the starved minute the median wait was 51 s, and some queries never became usable. |
| `overload` (seed 417043), `cut_off`, `workers_return` | Passed. |
| `among_workers` | **Failed**: the p99 is 9.6 s while each worker is cut from all the others. |
| `long_feed` | **Failed** on `242eba6c`. [Its causes are mended](an-hour-of-small-writes.md), and 27 minutes of it have run since. |
| `rush`, on four cores | **Failed** once, unexplained. A second run at full length was ended early, and counts for nothing. |
| `cancels_auto`, on four cores | **Failed** once. Its likely cause was changed. |

Not run: `overload_fixed` on these fixes, `embedded`, `stragglers`, `many_workers`, `many_workers_restart`, three seeds of any, and anything over 128 workers.

## Where a fix differs from its plan

- [The governor](../one-governor.md) has no share of bytes, and each kind of work keeps its own list of wishes. Work yields only to tasks that came first, since work that always yielded made no side file under load.
- JS09 is mended in part. Two of six first askings were answered within 40 s, which is what its test asks, and the rest not within 75 s.
- [The judge of peers](../one-judge-of-peers.md) is not the only one: writes and the catalog keep their own lists. Spares stay, by a measurement.
- Queries are still admitted by their count. Admitting by the wait would have refused some of 200 analysts.
- The shedding that outlasted a cold start has an inferred cause, and the run on 40 machines did not show it mended.

## Not done

- Nothing was built for W04, W05, SE03, the rest of W02, W08, W14, W15, W17, W18, W24 or W25. JU10, CA42 and EC06 are open.
- N24 has a mitigation that was never compiled. N25, N33 and W58 were not measured, and no process test shows that N31 and N32 stop.
- `make coverage` has not been run on this sampler, and no fix has been timed by alternate runs.
- Most new tests passed five times or fewer on crowded cores, and not ten. An untimed test's workers still have one thread.
