# The promises on one engine

A model tester who wrote none of the engine checked the merge. **The speed work that followed it has not been through these checks:** see [the end](#the-work-after-the-merge).

## The tests that were replaced

Each was read beside its forms at `6cc3c335` and `07c3d5eb`, where it has one.

| Test | Change | Verdict |
|---|---|---|
| `test_short_strides_cover_*` | [The merge](../one-engine/sampler.md#tests-that-were-changed) moved its target to 0.13%, and no run then had a second round. | **The test was wrong, and is replaced.** See below. |
| `test_a_large_table_with_a_key` | A backfill is judged by 200 runs, and not 20. | Stricter. The first 20 seeds stay, and the floor rises from 70.6% to 87.3%. |
| QG02 | The case with a schema moved to `test_schemas.py`, and is no longer expected to fail. | Stricter: the same query and answer. The case of `6cc3c335` is in `subqueries.sql`, with six more, on both paths. The moved one goes by PostgreSQL, and no longer by HTTP. |
| `test_a_batch_that_ends_in_a_change_by_key_*` | New | Sound, but narrow. It compares only two totals, has no batch that fails or is hung up on, and does not wait for writes during a fault. The scenario `postings` adds those. |
| `update_preimage` | It is refused under a version column that is not Delta's, where it was ignored. | As strict for today's rule: it asks for the refusal. But it then stores `e` again before it looks, so it would miss a refused load that had stored its first row. It now looks first. `test_a_copy_follows_deltas_feed_*` has real preimages. |
| `workbook_with` | Its workbook no longer asks to be calculated when it is opened. | As strict. That flag would have the file refused for another reason than the one that each test asserts. |
| `test_views_are_listed` | It looks in `#tables`, since the page has one list. | As strict. |
| `as_saved::assert_same` | It is the form of `6cc3c335`. | Stricter than that of `07c3d5eb`, which took the marks of types off before it compared. |
| `projections::the_cluster_builds_*` | It waits for each plan in turn, and no longer for two `current` rows. | As strict. It names which query reads which layout, where `is_served` accepted any. It no longer says that nothing else is built, which `07c3d5eb` did; but all that was built must be dropped. |

### Short strides

The guess was that the query now ended in a plain scan before its second round. **That was wrong.** Scattering takes one row of every few neighbours, so it
cancels a value that rises along the positions. The first round was already within 0.015%, and every run stopped on it.

The test now aims just beyond the first round, twice, and asserts where the second round ends, so that it cannot drift away from strides again unseen.

| Rows | Target | Second rounds within the first run, in two runs | Held, of 250 (the least is 228) |
|---|---|---|---|
| Scattered | 0.009% | 244, 247 | 242, 241 |
| Dealt, and so read in ranges | 0.3% | 250, 250 | 238, 244 |

A first draft wanted all 250 within the first run, and failed on that alone: five went on to eight pairs, and 244 held.
What the old test did, ranges whose neighbours are alike, can no longer be brought about from outside: only shuffled rows are read in ranges.
`no_two_strides_share_a_run_before_the_last_few` in `estimate` still holds the order to it.

## What is promised

The outside list has 186 promises, as of `a220714`. It was held against the brief, [the page of promises](../../docs/promises.md), the limits, the known issues, the changelog,
and every line that the manual has lost or changed since `6cc3c335`, but for the pages on joins, disks, the estimator and the results.
**The five promises of the brief read as before, and the judge has lost no rule and no limit.** These of the manual's own say less than they did:

| Promise | Then | Now | Where it is said |
|---|---|---|---|
| D62: the space of deleted rows comes back | After the history, 15 minutes | Within eight days, unless `--purge-seconds 0` | A step of the upgrade |
| D26: `COUNT(DISTINCT)` is estimated | Up to 1.2 million pairs | Beyond 30,000, loose bounds or none | A step of the upgrade |
| F6: a cut-off coordinator's clients are served elsewhere | In 3 s | In about 5 s, if it still reaches most workers | A known issue. The page of promises keeps the 3 s. |
| D83: a change that fails has changed nothing | Always | A failed load that deletes keys at a version still bars older changes | An exception on the page of promises. Such loads are new. |
| D11: an undo brings back what its load replaced | But for an `UPDATE` to `random()` | Nor after a `MERGE`, a join, a subquery or a change of key, which are all new | loading.md |
| D13: a retention deletes only older rows | Counted from the newest row | The same, but held at every gap, so it may keep more | A step of the upgrade |

D84 (no `UPDATE` of a shard key, no subquery in a correction) was a refusal, and is lifted. What is new since that list is on the page of promises: keys, `MERGE`,
versions, columns that change at once, side files, zones, private and temporary tables, and rights at the commit.

## New scenarios

| Scenario | What is new under faults | New rules | Lies planted |
|---|---|---|---|
| `postings` | Three writers' transactions that end in a `MERGE` or an upsert, in three ways of sending, beside two feeds and a column that comes and goes | `transactions_are_seen_whole`, `abandoned_transactions_leave_nothing` | 4 |
| `postings_in_zones` | The same, while each zone in turn is destroyed | | 1 |
| `seasons` | A retention that moves on and is undone, over masks, while its leader fails | `only_old_rows_expire_and_an_undo_brings_them_back` | 4 |
| `sick_side_files` | Six sicknesses of a disk under a worker that must open and make side files | | 1 |

`merges` and `partners` share their loops with these, and have the same work, seeds and limits as before.

## Runs on the merge

Unless a row says otherwise, they are of the release build that was at hand when the merge had landed. That is `e13b7271` or, more likely, `12710f90`, whose engine differs by one fix of `STRING_AGG`.
They ran on ten cores that compilers and other tests shared. The load average is that of the whole host, which has 32.
**No run lost a row or gave a wrong answer.** At these loads a missed time limit says little, unless its cause was found.

| Check | Load | First result |
|---|---|---|
| `scripts/demo` | 19 | Ends exact, with 19,920 rows. |
| `promises/run --seed 80917` | 200 to 500 | **1 violation** in 28 rules, of `copied_again`. It had 32 faults, 308 changes, 1,314 queries and 22 cancels. No copy was missing: 48 segments waited for over 60 s to be split after a `grow`, and were split later. Why they waited was not found. |
| `acceptance/run coverage --faults --layout fixed` | 115 to 530 | Passes. The lowest of 18 entries is 96.2%, in 300 runs of 20 million events. |
| The same with `--layout auto` | 260 to 390 | Passes. The lowest is 95.8%. |
| `defects/run` | 10 to 530 | **638 of 646 pass.** See below. |
| `embedded`, seed 130363 | 12 to 48 | **Fails:** four cancels took 2.1 to 2.6 s. [The suite was late](#late-cancels-and-a-focus-that-was-not-kept). |
| `seasons`, seed 80917 | 37 to 135 | No violation, in 26 expiries, 19 undos, 78 corrections and 399 readings. |
| `sick_side_files`, seed 80917, and 11 on a lightly optimised build | 78 to 451 | **Fails both times**, on [a sync that hangs](#a-sync-that-hangs). All 1,153 exact answers of its joins were right. |
| `postings`, `postings_in_zones`, seed 80917 | 37 to 325 | **Fail by a bug of the scenario.** psycopg's error for a row that is matched twice has the class that the scenario ignored, so 11 refused transactions were recorded as acknowledged. No reading had any of them, and no other rule was broken. |
| Those two again, with that mended | 210 to 430 | **Void, and stopped.** Three storms shared the ten cores, and writers got too few transactions through. What was recorded breaks no rule of contents. |
| `postings` a third time, beside only two small tests | 46 to 158 | No violation, in 317 transactions, 70 that were abandoned, and 105 readings. |
| `embedded` again, with the mended recorder | 65 to 466, falling | No violation. |
| `brief` and `corrections`, short, with the mended recorder | 115 to 447 | `corrections` passes. In `brief`, two queries that had been held up since before an outage said `waiting` after 3.7 and 4.0 s, where 3 s are allowed. The suite itself stalled three times. |

### The eight cases of defects

| Cases | Why | What stands in for them |
|---|---|---|
| CA42 | A known issue | |
| J01 twice, J08 | They expect the words `hash lookup` or `index lookup` in a plan, and stop there. The first join is now read as columns, and there is no index lookup. | With only those words changed, and a third case of J01 without joined columns, all four pass. `tests/defects/test_joins.py` has both. |
| H23, H29, H32, P04 | Each ran out of time. | Run once more, to tell the host from the engine, at a load of 50 to 160: all four pass. |

### A sync that hangs

While one worker's `fsync` hung, an `UPDATE` and a load of 320,000 rows waited for all of the 60 s that the fault lasted, and ended 0.3 and 1.7 s after it. Queries and small loads went on.
By the code, a delivery waits for its builder and for every home with no hedge, and a disk is stuck only once a sync has taken 60 s, even that of its probe's 4 KiB. The manual states that time.
But the suite asks for four writes within 60 s with a machine down, and one disk should not stop a table's writers for a minute.

**It is not mended**, and is a known issue. The scenario keeps its limit, and so fails. A shorter deadline for the probe would shorten the wait. The cure is to go on without a late builder or third home,
which changes how a write is acknowledged, and could not be tested under faults in the time that was left. [That was done later](../a-load-that-waits-for-nobody.md).

### Late cancels, and a focus that was not kept

The late cancels came again, within 8 s after every process had been restarted, when all the waiting analysts resumed at once. Each line says how old its query is by the coordinator's clock, which tells who was late.

| Query | From the cancel to the last line, as recorded | By the coordinator's clock | The longest that one of its lines waited to be recorded |
|---|---|---|---|
| 1000 | 2.6 s | Under 0.3 s | 3.9 s |
| 1050 | 2.1 s | Under 0.3 s | 2.1 s |
| 1070 | 2.1 s | Under 0.3 s | 2.1 s |
| 1090 | 2.4 s | Under 0.3 s | 2.7 s |

So the suite was behind, and not the engine. Every client encoded its event, and at times flushed to the compressor, under one lock. The recorder now holds that lock only to take the time. No limit has changed, and another model checked that.
The scenario then passed once, which does not prove the cure.

The focus on groups 88 and 101 did not fail again, and the record of its failure is gone, so **its cause is inferred.** Five rows are the three largest groups and the two of the focus before.
The judge allows one second from a change of focus to the *receipt* of a line, so a lag like that above breaks the rule with lines that were sent before the change.
A probe changed the focus of 26 queries, on a coordinator that was idle, busy, or ten times slower. Fifteen lines with the old focus came after the change, all within 5 ms of it.
One gap is in the code: a round that is already overtaken by the next when its turn comes is sent with the focus that it was made for. The probe never saw that matter.

## The work after the merge

Its release build (`58a4d33a`) came when the host was kept for the project's own tests. So **neither `promises/run`, nor coverage under faults, nor any long scenario was run on it** by this check.
It changes side files, dealing, small loads, seeks, shuffles, and when a node counts as silent. Run these first, on a quiet host and a new seed:

```sh
make faults FAULTS="--seed 52711 partners dealt seasons postings postings_in_zones sick_disks cut_off zones several_workers"
promises/run --seed 52711
acceptance/run coverage --faults --layout auto
```

`postings_in_zones` has yet to have a clean run of any build. `sick_side_files` will fail until a write no longer waits for a sync that hangs.

The tests that this work changed were read:

| Test | Change | Verdict |
|---|---|---|
| `a_hot_key_on_either_side_floods_no_owner` | The fullest range must have under a quarter of the rows, and no longer under twice the mean. | The same for eight ranges, and stricter for fewer. Its control has the same limit, so the test still tells splitting from none. |
| `rows_stay_at_home_while_both_sides_*` | `ABS` hides the range of a key. | As strict. It keeps the rows on the path that it tests. |
| `changes_to_a_partner_are_patched_in_*` | A twentieth of the rows is deleted, and not a thousandth, before files must be made again. | It follows the new rule, and a new test holds that a few changes make no file again. |
| `test_a_row_that_passes_through_a_key_*` | It was expected to fail, and now asks for a refusal that leaves both rows. | Stricter, with eight cases. |
| Four tests of speed | They are run by `make bench-limits`, and no longer by `make test`. | Three were expected to fail. **`test_K05_a_line_may_be_*` passed**, so `make test` is less strict by it: the fault suite sees only gaps of over 1.5 s. |

It also narrows one promise. [While many nodes answer late](../../docs/overload.md#when-many-nodes-are-late), silence takes 2.3 s to notice and no coordinator says `cut_off`, so its clients may not be served elsewhere within 3 s.
