# The check after the replica set

Someone who wrote none of the code checked a release build that had the engine's changes since `c173364`. The build is older than `7eef7a02`, `b1b3fee9`,
`c06de5a4` and `085cb8be`, and than the landing of `d4c48f2a` and `e93ebc46`, so this is not a check of the final engine. Each run was made once, at a load average of 14 to 74.

**The first run failed, with 20 violations of 3 rules in 28.** Both causes lie in the checker. No run had a wrong answer, a lost change or a short interval.

| Checker | Scenario | Seed | Cores | Faults | Queries | Violations |
|---|---|---|---|---|---|---|
| Independent, unchanged | `etcd` | 36871 | 7 | 17 | 1,006 | **4**: `changes_go_through` 3, `projections_catch_up` 1 |
| | `embedded` | 36871 | 7 | 19 | 928 | **4**: the same |
| | `flicker` | 36871 | 7 | 51 | 764 | **12**: `changes_go_through` 1, `reaches_exact` 11 |
| | `cancels` | 36871 | 7 | | 22 cancels | None |
| Independent, with `--allow-outside-range` | `etcd` | 36871 | 5 | 16 | 845 | None |
| | `embedded` | 25111 | 5 | 14 | 890 | None. This seed used to fail on a slow join. |
| The project's fault suite | `outages` | 1 | 3 | 6 | 500 | None. It had [failed once](../a-bounded-quorum-for-the-catalog.md) on a barely optimised build, and both outcomes count. |

## The two causes

**Replacements were refused (9 violations).** The checker's `--replace-where` loads have rows outside their condition. That was documented at `c173364`, and is refused
on purpose since. Seven writers gave up. The judge counted their refused changes, and so expected other row counts of two projections, which did equal their tables.
Those writers were stuck from as early as 13 s, so the first run had fewer writes than it should. A copy of the checker adds the changelog's flag in two places,
and changes nothing else. Nobody else has reviewed that copy yet.

**Both copies were taken away (11 violations).** `flicker` keeps two copies. A wiped worker came back at 40.1 s, and at 41.0 s the step that grows the partitions killed another,
without waiting for the copies. The cluster reported 34 segments short before that, and 17 unreachable after. Four queries said `waiting` until the checker gave up
at 71 s, and seven exports broke off. An exact answer is promised only while a copy is in reach. The step should first wait for the copies, as the harm to a disk does.
That change has not been made, and `flicker` was not run again.

## Promises that are new

They were matched to tests by the tests' names, and those were not run here. Python files are in `tests/defects` or `tests/clients`.

| Promise | Test |
|---|---|
| Four of seven replicas are enough to write and to read, and a rollback misses no load. An etcd member keeps its data if etcd will not start. | `test_quorums.py`, `witness/hearing.rs` |
| Format 14 opens whole. | `test_upgrade.py` |
| A cancel tells whether a change took effect. | `test_cancelled_changes.py` |
| `REPEATABLE READ` reads one snapshot. | `test_isolation.py` |
| A setting is honoured or refused, and an error fails a transaction. | `test_settings.py` |
| Zones follow the rules of 2026f, nodes with other rules are refused, and a resume keeps `now()`. | `test_time_zones.py`, `transport/src/wire.rs` |
| Lossy conversions, and rows outside a replaced range, are refused. `TIME` and `UUID` compare by value. | `test_conversions.py`, `test_logical_types.py` |
| Functions give DuckDB's value or refuse. A left join's estimates list groups with no partner. | `test_answers.py` |
| Views and copies widen no access. | `test_lending.py` |
| A saved file loads like a clean one, or is refused. | `as_saved.rs`, `test_files_as_saved.py` |
| Iceberg's current version is never guessed. Busy buckets are tried again. | `test_lake_tables.py`, `test_buckets.py` |
| The console makes a change once, and erases its history at sign-out. | `test_console_safety.py` |
| A running coordinator is not retired, a stopped one leaves its history, and a restore needs load ids. | `test_remnants.py` |
| A node keeps within its cgroup's limit. | `memory/src/cgroup.rs`, which tests only the reading of limits |
| Google's key file is read again. A distinct count of over 1.2 million pairs has no estimates. | None was found. |

The fault suite gained the scenario `texts`, but no rule. These runs had at most five hosts, so none had a replica set of seven.

## Promises that are weaker

- On five hosts or more, a change needs half of the replica set, where any two hosts used to do. Losing four of the seven together stops changes.
- A distinct count by many groups has no estimates.
- A window over a left join's groups no longer stops early. One case of `test_intervals.py` moved from those that must stop to those that must not.
- Some documented programs are refused, as this checker was. The changelog lists them.
- Three known issues are new, and have no test: a false `catalog_forked`, JDBC's instants outside UTC, and totals or versions that load as data or numbers. The last two give wrong values.

The wording and limits of the five promises in `docs/promises.md` are unchanged.

## After the last fixes

At `69ba7f8d`, seed 36913 had no violation in `etcd`, `embedded`, `flicker` or `cancels`, each run once, side by side on eight cores.
The checker passed `--allow-outside-range` to its replacements, a change that a second reader found as strict. The author of the
scan loop started these runs, so they are not an independent check.
