# The second fixes after a220714

The engine is that of `fc6fb00d`. [The known issues](../../docs/known-issues.md) list what is open, and [a page of its own](what-the-second-fixes-cost.md) has the costs.

## Testers

All were models, and none wrote a fix. The first three worked for about 50 minutes, and the others for 15 to 25.

| Of | On | Finds |
|---|---|---|
| [The core](finds/core-again.md), with [verdicts on the promises](verdicts-at-6d0ddfd.md) | `6d0ddfd2` | RD01 to RD10 |
| [Loads and the operator's tools](finds/loads-and-tools.md) | `6d0ddfd2` | FD01 to FD14 |
| [Intervals through each client, and exact SQL](finds/analyst.md) | `6d0ddfd2` | AD01 to AD05 |
| [Retention, the history, backups and rights](finds/rights-and-retention-again.md) | The fixes | PE01 to PE16 |
| [Files and time zones](finds/files-and-zones.md) | The fixes | FE01 to FE11 |
| [A cold start, and the sampler](finds/cold-start.md) | The fixes | SE01 to SE03 |

The bugs that the fixes brought, and that are still open, are FE04, FE07, PE10 and PE14. All but FE07 are wrong answers.
No tester has tried the fixes of the exact engine (`11828716`), those of repair (`611571d2`, `2b94bac1`), or the mends of the PE and FE finds.
The fourth and the last had the new program and its diffs, but the earlier sources. So the last one's remark on 1.7 s is of that test before it was tightened.

## Runs

Each was made once, on 32 cores.

| Run | On | Outcome |
|---|---|---|
| The steps of `make test` that judge no time | `1208fcb3` | Passed |
| `make test`, stopped after its timed steps | `613aed92` | **Three tests failed**, all by [one fix](../bugs/a-total-over-a-window-did-not-spill.md), which is undone |
| `make test`, with a warm build | `fc6fb00d` | Passed, in 20 minutes |
| All 611 cases of the known defects, at a load average of up to 114 | `fc6fb00d` | **7 failed.** CA42 is open. Two of RA03 wait to see uncommitted rows. H22 and H29 failed there, and passed alone. So did Q13 and S08, whose test processes had died, for no known cause. |
| The independent checker, seed 48001, started by one who wrote fixes | `fc6fb00d` | No violation. It judges 91 of 186 promises. |
| The new scenarios `transactions`, `retention` and `sick_disks` | `fc6fb00d` | No violation. One who wrote fixes wrote them. |
| Two earlier runs of `transactions`, both stopped | An unoptimised build | **Stalled.** The first sent statements that the manual refuses. The second was on a host with a load average near 90. |
| [The coverage table, with 100 runs and not 1,000, and `coverage --faults`](intervals-with-no-test-of-order.md) | The sampler's fixes | Passed |
| `greedy::no_query_takes_a_node_down`, `expressions_over_aggregates_cover_the_truth` | Unoptimised builds, on a crowded host | **Each failed once**, by its 60 s and for memory. Neither was diagnosed. |

## Changed tests

- Tests of a cold start without a host have the operator's word. Their reader found `power.rs` a little weaker, and four tests masked by the wait. Those are not mended; one other was replaced.
- Two tests of cancelling use another slow window, so none stops a window's own accumulator.
- The Flight test asks that an unread answer leave memory, and not that it be lost.
- `corrections.py` of the fault suite takes its steps, writers and faults as parameters, with the same values. Nobody else has read that.
- The new tests of RA02, RA12, CA11, RB03, RB12, OB01, OB06, OB09, CA47 and W64 were not run on a build without their fixes. Nor were those of test_revocations.py.

## Not done

- Ten runs in a row of the tests that failed by chance. The outage of `brief` can still miss its slow query, by a margin of 20 rounds.
- All of `make faults`, a second seed of the checker, and verdicts on the final engine.
- Not attempted: TC06, W66, OB04, OB05, OB11, OB12, SC04 to SC06, RB05, RB07, W19, W21, W36, W40, W45 to W47, W49, W52 to W55, W58, W61, W62, W79, W82, KA10, RA09, FE04, FE06, SE01 and SE03. W29's rest was only weighed.
- Many open bugs have no expected failure, and those of the PE and SE finds are not strict.

## Next

1. The wrong answers: FE04, SE01, SE03, FD11's rest, PE04, PE10, PE14 and FE06. Then PE06, PE07, PE09 and PE13.
2. A tester for the exact engine's and repair's fixes.
3. The ten runs, `make coverage` and `make faults`, on a quiet host.
4. Whether the sampler's cost on large keyed tables is all the price of coverage.
