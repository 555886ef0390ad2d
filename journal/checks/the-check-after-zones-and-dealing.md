# The check after zones and dealt tables

Someone who wrote none of the code checked an optimised build of `1b317dae`. It lacks the later changes to syncs and to feeds, so this is not a check of the final engine.
Each run was made once, at a load average of 120 to 280. The independent checker had seven cores, and the fault suite five. **No run had a violation.**

| Checker | Scenario | Seed | Faults | Queries |
|---|---|---|---|---|
| Independent | `etcd`, `embedded`, `flicker` | 83117 | 11, 13, 55 | 717, 787, 745 |
| | `cancels` | 83117 | | 22 cancels |
| The same, with `--replicated-rows 100000` | `embedded`, `flicker` | 84229 | 8, 61 | 373, 687 |
| The fault suite | `merges` | 83117 | 14 | 243 readings, of 367 merges, 561 upserts and 89 `ALTER`s |
| | `partners` | 83117 | 10 | 359 joins, across 94 changes |
| | `dealt`, `zones`, `several_workers`, `writers` | 83117 | | |

All 28 lies that were planted in the first run's records were caught. The flag is meant to put the largest partner in side files, but those records do not show plans.

[Exact queries had been crowded out](the-check-after-masks.md#an-exact-query-is-crowded-out) on workers of 700 MiB. Here none was refused, and the two slowest took 21 and 16 s, with 120 `crowded_out`
and 7 `node_is_full`. Before masks they took 18 and 18 s, and at the worst 78 and 50. So it is no longer listed as open. An earlier run on seed 69427 is reported to have had no refusal either.

## What was changed in the independent checker

- Its two `--replace-where` loads get `--allow-outside-range`. Its judge has always expected those rows to be added.
- One line leaves the `laid out` rows out of its reading of `SHOW PROJECTIONS`. Those are side files, which need never reach 100%. Every projection must still become current.

## Two new scenarios

`merges` and `partners` bring nine rules and thirteen lies. Neither is in `make test`, so their lies are planted in excerpts.

**The first draft of `merges` failed**, in a short trial on an earlier build: all three writers were refused with `table_changed` at the first `DROP COLUMN`. The draft was wrong. Only `ADD COLUMN`
is promised to let a statement begin again, and `test_corrections_in_company.py` expects that refusal. The guide now says so. Each drop may refuse each writer once, and anything else is a violation.
Nobody else has reviewed that change. With a drop every few seconds, there were 98 such refusals.

## Tests that were changed

| Test | As strict as it was? |
|---|---|
| The suite's `crowd.py`, `run.py` and `judge/__init__.py`, since `c173364` | Yes. They gain scenarios and rules. The steps are the same three, drawn by the same dice. |
| Its questions | The workload did change. Storms have an eighth analyst, `joined`, and `cached` keeps its plan by `without`. `sought` and `losses` are asked of the plans that replaced theirs. No limit, seed or data changed. |
| `test_stand_ins.py` | **No.** After a failure its worker was made 30 times slower, where the promise is of 10, and the cluster and rows were halved. It is 10 again. The four workers stay, since eight on two cores get little more than the slow one. It then passed 9 times in 9, in 7 to 54 s. |
| `test_short_strides_cover_*` | **No.** Its query was replaced by a harder one, and the old one was no longer asked. That is back. It now stops after one round, so that round is judged, and not the second. |
| `as_saved.rs` | **No.** It ignored every column's mark, and not only a timestamp's. Mended. |
| `a_larger_burst_is_queued_*`, of admission | **No**, and the promise is narrower. A cold coordinator queued a burst of 1,000 in a second. Now it queues 256, or what it has lately served, and the test warms it first. That is [by design](../bursts.md). |
| Admission's other tests, and the throttle's | Yes, but a starting coordinator hears of refusals at each tick, and it takes several giant stages to fill the throttle, where one did. |
| `a_query_that_has_shown_nothing_turns_to_its_projection_*` | Removed, with what it tested. |
| `test_alerts_are_raised_*` | Yes for the old alerts. It ignores the three new ones, of disk, memory and CPU, which no test raises. |
| `strangers`, `test_roles` | Yes. A loader may drop her own table, and is still refused an admin's. |
| `test_N03_*`, `mistakes.sql`, `widening.rs` | Yes. `SET SCHEMA` and `DISTINCT ON` are no longer refused, and one more join is read as columns. No test asks `SET SCHEMA` in that spelling. |
| I06, which had failed at 19 of 24 | Stricter. With 400 runs for 50, it needs about 90% for 82%. |
| `a_long_run_to_exact_*`, `every_receiver_is_at_work_*`, `the_worked_example` | The first has more rows and the second more polls, with the same assertions. The third follows the code, which rounds up. |
| `test_quorums.py`, `test_keyed_feeds.py`, `test_upgrade.py`, and the rest | Yes. They read more logs, lose their `xfail`, or gain cases. |

## With no fault rule

Lost rows, private and temporary tables, admission by user, and the opening of old data each have [tests](../../docs/promises.md#promises-that-other-tests-check), but no storm.

## After the last fixes

Seed 90271 on `a7f2f318` **failed `reaches_exact` twice**, both on shuffled joins in small steps under faults: one had read 12% after 90 s, and a rollup had no end in 30 s.
The scenario `partners` broke `a_line_each_second` three times. No answer was wrong, no change lost and no interval short. The host took 25 to 50% of the machine's CPU
meanwhile. That and [the known slowness of small steps](../bugs/a-shuffled-join-in-small-steps.md) are the likely causes, but neither was shown to be. Nothing was run again.
