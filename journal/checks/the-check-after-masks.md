# The check after masks and joined columns

Someone who wrote none of the code checked an optimised build of `2cf6143e`. It has masks, changes by key, instant `ALTER`, joined columns, side files, and the new
sampler and kernel. The index lookup was removed after it, so this is not a check of the final engine. Runs shared eight cores, at a load average of 80 to 240.

**The first run failed, with 86 violations of 2 rules in 28.** The checker caused 85. The other is the engine's, and [is open](#an-exact-query-is-crowded-out).
No run had a wrong answer, a lost change or a short interval.

| Checker | Scenario | Seed | Faults | Queries | Violations |
|---|---|---|---|---|---|
| Independent, unchanged | `etcd` | 47303 | 11 | 624 | **5**: `changes_go_through` |
| | `embedded` | 47303 | 8 | 491 | **2**: `changes_go_through`, `reaches_exact` |
| | `flicker` | 47303 | 31 | 517 | **79**: `changes_go_through` |
| | `cancels` | 47303 | | 22 cancels | None |
| Amended | `etcd` | 47303 | 12 | 702 | None |
| | `embedded` | 47303 | 9 | 760 | **1**: `reaches_exact` |
| Amended, with `--replicated-rows 100000` | `flicker` | 47303 | 44 | 726 | None |
| Unchanged, with that flag, on a barely optimised build of some minutes earlier | `etcd` | 58111 | 13 | 662 | **3**: `changes_go_through` 2, `projections_catch_up` 1 |
| | `flicker` | 58111 | 26 | 797 | **11**: `changes_go_through` 9, `projections_catch_up` 2 |

The last two were played before the others. The flag puts the largest partner in side files.

## What the checker has wrong

- Its `--replace-where` loads have rows outside their condition, which is refused, [as at the last check](the-check-after-the-replica-set.md#the-two-causes). Every change that never went through was one of those.
  Its writer then stops, and once the judge counted the refused change among a projection's rows.
- It waits for every row of `SHOW PROJECTIONS` to be `current`, and side files are listed as `laid out`. The changelog says so.

The amended copy adds `--allow-outside-range` in two places, and passes over such rows in three. Nobody else has reviewed the second change.

## An exact query is crowded out

In `embedded`, workers have 700 MiB. A window over 800,000 joined rows made way for other work six or seven times, paused for up to 7 s after each, and had no answer in 30 s.
The second time there was no fault at all. The host's load does not explain it: the build from before these changes (`a220714`) did better in as crowded a time.

| Build | Checker | The two slowest such queries, s | `crowded_out` | `node_is_full` | `reaches_exact` |
|---|---|---|---|---|---|
| `2cf6143e` | unchanged | 41, 30 | 142 | 17 | **failed** |
| `2cf6143e` | amended | 78, 50 | 251 | 22 | **failed** |
| `a5f20576` | amended, beside the last | 38, 33 | 156 | 21 | passed |
| `a5f20576` | amended, and its analysts ask without joined columns | 37, 15 | 89 | 9 | **failed**, otherwise |
| `a220714` | unchanged | 18, 18 | 91 | 2 | passed |
| `a220714` | amended | 15, 9 | 105 | 1 | passed |

Side by side, the median worker held 230 to 380 MiB during the faults, where it had held 220 to 300. With only queries and updates, the new workers hold *less*: about 180 MiB against 240,
or 210 with side files. So partners' arrays alone are not the cause, and it was not found. Projections' builds, compaction, growth and the allocator's rounding were not tried apart.

The run without joined columns had another failure. A coordinator was cut off from the other, and from workers on two hosts, with two copies of everything. An exact query said `waiting`
for the 30 s of that cut. Both copies of some rows were most likely out of its reach, which was not confirmed.

## The independent tests of defects

Of 389 cases, 384 passed.

| Failed | Cause | |
|---|---|---|
| S39 | The engine: [an idle connection had grown fivefold](../bugs/s39-an-idle-connection-grew.md). | Fixed. |
| J01, by hash lookup | It requires that shape, and the join is read as columns. | `tests/defects/test_joins.py` asks it in three shapes. |
| L23 | An Iceberg table's version is not guessed, by design. | |
| H23 | Crowding: no answer in 80 s. | Side by side it then took 53 s before the changes, and 55 s after. |
| S31, the list | Crowding: the right answer came at 1.3 s, just after its client's 1 s, which the test takes for a failure. | The project's own copy allows for that, and measures the same idleness. |

At `a5f20576`, J01's other case and J08 fail too, since they require an index lookup. The project's copies require a partitioned lookup, and check the same answers.

## Tests that were changed

| Test | As strict as it was? |
|---|---|
| `rounds_read_every_row_once` | **No.** Shuffled rows in runs were exempt from being due in their round. They must now be drawn under a stride of that round. |
| J01; two tests in `seek.rs` and one in `pilot.rs`; the fault scenarios' `cached` questions of music, `growth` and `texts` | **No.** `without` kept their shapes, but the plan that users get was no longer asked. It is now asked as well. Nobody else has reviewed those additions. |
| The storms' `cached` and `joined`; `sought`, J08 and `seek.rs` as partitioned lookups; I15 and the meters' `losses` as joined columns | Yes. The data and the checks are the same, on the plan that replaced theirs. |
| Two cases of coverage, removed | Yes. The same SQL remains, as partitioned lookups. Four of their rows were left in `docs/coverage.md` under other titles, and are gone. |
| A correction's timeout, in `test_runaways.py` | Yes for rows. A `DROP COLUMN` with every worker paused ends in `outcome_unknown`, where it timed out and changed nothing. That is a weaker promise, and has its own test. |
| Refusals in `test_corrections.py` and `mistakes.sql` | Yes. Each statement that left them works, and has a test of its own. |
| The advisor's tests, in `projections.rs` and `test_liveness.py` | Yes. They ask without joined columns, since those need no projection. |
| Five tests of rounds and pacing, replaced | Yes. A query no longer begins again for larger slices, and the limits on rounds and rows are the same. |
| `random/`, `sql/mod.rs`, and the rest | Yes. They gained cases, or follow renamed fields. |

## Promises that are new

| Promise | Test | Fault rule |
|---|---|---|
| Concurrent writers lose no update, none starves, and a `statement_id` counts once. | `correcting.rs` | Those of `writers` |
| A masked row is in no answer, bound, export or restore, and leaves the disks. | `masks.rs`, random queries | Those of `corrections`, for answers |
| No key is there twice. Upserts and `MERGE` count once, and versions decide. | `test_keys.py`, `test_merge.py`, `test_feeds.py`, `test_keys_under_faults.py` | None. That last test only kills and pauses. |
| Debezium, following Delta, COPY, and grants to write | `test_feeds.py`, `test_copy.py`, `test_keys.py` | None |
| `ADD` and `DROP COLUMN` take effect at once. | `test_columns.py` | None. The independent checker alters tables under faults. |
| Joined columns are right as their partners change, and a key that repeats is found. | `widening.rs`, `versions.rs`, random queries | Every rule on answers |
| Side files are patched, made again, and kept within the budget. | `side_files.rs`, random queries | None. No scenario has a partner so large. |
| Refused constraints and forms; equal versions; who reads and changes deleted keys; `sync` that upserts; no undo across an `ALTER` | They had none. `test_key_rules.py` is new, and they held. | None |

No test was found, by name or by search, for these:

- A load that is under way when a key is added or dropped fails with `table_changed`.
- A worker with no room for a partner has the query planned again. A key that repeats is remembered for 32 loads.
- A worker that was away for longer than history lays out again. A deleted value leaves the side files within about 25 hours.
- A worker that was down drops its deleted rows when it returns.
- Loads wait for at most a second for a writer that claims a whole table.
- What happens at the large limits: 8 million rows in a statement, 1 GiB in an upsert, 2 million changed keys, and 200 versions or 256 MiB of a Delta table.
