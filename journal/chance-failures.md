# Tests that fail by chance

## The problem

Three times running, `make test` passed here and then failed in CI, each time in one test of about 4,000 that had not failed before: AF02, RF06 and SC04.
A further run of the same tree failed in two others. So the fault was no single test, but a long tail of tests that each fail once in some tens or hundreds of runs.
Mending each as it turned up had been the wrong guess: it removed one term of a long sum.

## What it cost

The one engine was not taken in as commits, and came back as files. It stands in this history as three commits on `6cc3c335`, the last of which is `0e8b08cc`.
The hashes that the journal cites from that work, such as `b78bbde8` and `2fd20bee`, no longer resolve, and the designs that had been committed and then removed survive only as their entries describe them.

## The options

| Option | Outcome |
|---|---|
| Run a failed test again by itself | Not taken. A fault test may not be rerun until it passes, and three of the causes below were the engine's. |
| Move the doubtful tests out of `make test` | Not taken, for the same reason. |
| Run the whole suite on too few cores | Tried, with 20 runners on 12 cores beside 128 workers. It did 8% of the suite in five minutes, and its two failures were put down to starvation. It also spoiled a rehearsal of the main job that ran beside it. |
| Run only the 740 cases that have a fault or a wait, with random delays | Tried. With the test's own steps up to 0.7 s late, one failed, for a real fault of the engine. With the nodes' syncs and sends up to 80 ms late, none did. Both ran after the first mends from reading. A pass took 12 minutes on 12 cores. |
| Loop the tests of single crates | It made the one known failure among them happen twice more, in the first 73 runs of their binaries. |
| Read each such test, and ask which ordering it assumes that nothing promises | Taken. Three model readers found by far the most, and needed no processor. |

The changed tests and their causes are in three records: [one](checks/chance-failures-in-the-defect-tests-1.md), [two](checks/chance-failures-in-the-defect-tests-2.md) and [three](checks/chance-failures-in-the-rust-and-client-tests.md).
A model checker that wrote none of those changes [judged whether those to fault tests are as strict](checks/the-last-check.md).

## Faults of the engine that this found

- Ctrl-C was missed if it arrived together with a reply.
- [A long computed text was copied for each group](bugs/a-computed-text-for-each-group.md), past a worker's memory, on some numbers of cores only.
- [A member of etcd lacked the room to start after a clean stop](bugs/full-disks-under-the-catalog.md#a-start-after-a-clean-stop) on a full disk.

## What is left

The next whole run passed, on a host that was half as slow again. The one after failed in `test_a_snapshot_that_is_no_longer_kept_is_an_error`. A snapshot is kept while it is read, and the test read it five times a second, which is the likely cause. It now reads every 4 s, with the same assertion and limit, and passed 12 runs of 12. The rate that remains was not measured: that needs tens of whole runs. The fault scenario `brief` judges one interval at three standard errors once it has 100 runs, which a sound engine fails in up to 1 run of 100.
Its limit was left as it is. Once, on a starved host, a worker of `dealt::by_value::small_steps` ended with no line in its log, and no cause was found.

## Cores of their own, and the waits' margins

| Cause | Remedy |
|---|---|
| Runners shared cores | `scripts/run-steps` hands cores to the steps from one queue. Each runner of `tests/defects` has two of its own, and each fault scenario that runs beside another has half of the machine. The threads of one step of Rust tests still share its cores. |
| Tests raced a running query | `holding_queries` holds a query at a round. `J03` and `a_new_focus` use it. |
| Margins were unknown | Each wait records the share of its limit that it used, and `make test` prints the worst twenty. |

| Schedule | Outcome |
|---|---|
| The untimed defect tests share 16 cores, as before | Committed as "List tables on the operator's word..", and taken out in the next commit but one. It was never run whole. Those tests had no chance failure in two runs at a load of 90 to 130, so they need their cores least. |
| Two cores for every runner | Taken. The defect tests take 18 minutes on 18 cores, which are 36% busy, and all other steps but the last two fit beside them. |

**Its cost.** A worker's threads follow its cores. So an untimed test's three workers have one thread each where they had eight, and races among a worker's threads are left to the Rust tests and the fault scenarios.
Those scenarios that run side by side have half the threads that they had. [A model checker](checks/the-changed-tests-of-the-first-fixes.md) calls both looser. Giving such workers their former threads by a flag would mend that, and has not been tried.

**Not done.**

- Thirteen waits use over half their limits. Four are the 1.2 s after which a coordinator gives up on its catalog, against the 1.5 or 2 s that their tests allow. The others are `H06`, `H07`, `H33`, `P06`, `S31`, `KC04`,
  `an_idle_cursor`, `a_dead_worker_leaves` and `many_users_with_a_long_query_each`. Waits that a test writes as a loop of its own are not recorded.
- A load's shuffle is not seeded. One seed would give segments of one size the same order, and batches reach their builders in no fixed order anyway. No test of intervals draws its data from an unseeded `random()`, but for `KA11`, whose margin is three half-widths.
- `brief` has the runs that it had, and the tests that sleep still do.
- Most of the new tests passed three or four times on crowded cores, and not ten.

### Every whole run since

| Tree | First result | After the build |
|---|---|---|
| The first fixes, merged | Failed in one test, for a fault of the engine: `rollback::a_cold_start_serves_nobody_*` found that a new refusal also held under `--trust-catalog`. | 23.5 minutes |
| The same, with that mended | Passed. Eleven waits used over half their limits. | 24.4 minutes |
| The same, on a fresh machine | Passed. | 34.5 minutes with the build |
| The fixes at the limits, merged | Failed in eight tests, none by chance. Seven showed faults of new fixes, and one required a loss that had been mended. Nine waits used over half their limits. | 27 minutes |
| The same, with those mended and the last fixes | Passed. Nine waits used over half their limits. Two tests that are expected to fail passed, which those that race may. | 25 minutes |
