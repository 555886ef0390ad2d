# The check of the merge

A model tester who wrote none of the code checked [the merge](../one-engine.md) in three ways. **It misses its target of speed.** No promise was broken under faults.
Of the tests that it changed, those under `tests/faults` are as strict, and [two others](#not-as-strict) were not.

The checks `acceptance/run` and `promises/run` are kept outside this repository, and import nothing from it. Both are run from its root.

## Speed

```sh
make build
acceptance/run mix --rows 1e8 --layout auto --shard shipment_events=event_id --usable 27 --exact 10
```

The growth work (`07c3d5eb`) and the merge (`df101946`) took turns, on a virtual machine with 32 cores of an AMD EPYC and 128 GiB that ran nothing else. Its host had other tenants.
The figures are how many times less CPU the cluster took than DuckDB, which must be 27 to a usable answer and 10 to the exact one. These are all the runs, in their order.

| Commit | To usable | To exact | Verdict | Core-seconds to settle | Seconds that the cores waited for the host |
|---|---|---|---|---|---|
| Growth work | 34.7 | 12.30 | Passes | 25 | 4 |
| Merge | 24.3 | 9.40 | **Misses both** | 44 | 35 |
| Growth work | 31.0 | 11.39 | Passes | 27 | 6 |
| Merge | 21.3 | 9.70 | **Misses both** | 50 | 17 |
| Growth work | 28.4 | 10.16 | Passes | 33 | 86 |
| Merge | 21.3 | 10.23 | **Misses the first** | 53 | 45 |

The medians are 31.0 and 11.39, against 21.3 and 9.70. The host was busier in two of the merge's runs than in their partners, but the growth work's busiest run still beat the merge's best to a usable answer.
The other fork was not timed here. An earlier measurement gave it 13.5 and 5.4.

Each query's core-seconds, as the median of the three runs and their range:

| Query | To usable: growth work | Merge | To exact: growth work | Merge |
|---|---|---|---|---|
| `margin_per_lane` | 0.25 (0.25–0.34) | 0.51 (0.44–0.58) | 0.86 (0.78–1.11) | 1.21 (1.08–1.22) |
| `revenue_by_month` | 0.10 (0.09–0.10) | 0.15 (0.12–0.15) | 0.20 (0.20–0.23) | 0.29 (0.26–0.33) |
| `margin_share_by_region` | 0.12 (0.12–0.13) | 0.16 (0.16–0.21) | 0.65 (0.63–0.74) | 0.82 (0.80–0.84) |
| `one_lane_spot_or_contract` | 0.13 (0.09–0.18) | 0.27 (0.17–0.27) | 0.24 (0.20–0.26) | 0.48 (0.30–0.53) |
| `top_carriers` | 0.18 (0.17–0.19) | 0.23 (0.21–0.24) | 0.18 (0.18–0.21) | 0.33 (0.28–0.33) |
| `price_against_market` | 0.76 (0.70–0.89) | 0.80 (0.72–0.99) | 1.47 (1.28–1.81) | 1.49 (1.48–1.58) |
| `one_carriers_market` | 0.20 (0.16–0.22) | 0.23 (0.23–0.27) | 0.16 (0.16–0.19) | 0.25 (0.22–0.27) |

`margin_per_lane` takes twice the CPU to be usable, though it reads less: 5.1% of its rows, against 5.6%. Queries that read every row cost more too. Nothing was profiled, so the cause is not known.
Later commits were not timed. One of them, `36a7d0e9`, changes how a copied projection is sampled.

## Promises under faults

```sh
make quick
promises/run --seed 60317 --binary target/quick/ballpark
```

It ran once, on a new seed, with a lightly optimised build of `370ceaf7`. It had four cores of a host whose load was between 70 and 110.

| Scenario | Faults | Changes | Queries | Exact answers | Resumes | Lowest coverage |
|---|---|---|---|---|---|---|
| `etcd` | 13 | 137 | 567 | 395 | 91 | 96.5% of 38 runs |
| `embedded` | 12 | 131 | 649 | 447 | 96 | 95.2% of 37 runs |
| `flicker` | 42 | 147 | 748 | 557 | 135 | 96.9% of 34 runs |

`cancels` made 22 cancels, of 17 kinds of request. **None of the 28 rules had a violation**, of correctness or of time. They judge 91 of the checker's 186 promises.

One seed deals only some of the faults, and some tens of runs cannot show a small shortfall in coverage. The build is older than the merge's last fixes, so the check must be repeated on the release build that has them.

## The tests that the merge changed

They were read, and not run. To leave out what either fork had changed by itself, the merge (`325090d0`) was compared with the one that git makes:

```sh
git diff $(git merge-tree --write-tree --merge-base=a220714 49e5e9ca 07c3d5eb | head -1) 325090d0 -- tests crates/ballpark/tests
```

The names of both forks' tests were also compared with the merge's. Two are gone through the merge itself: `test_CH04_an_addition`, whose cases moved, and the test of JDBC below.

### Not as strict

| Test | What is lost | State |
|---|---|---|
| `test_jdbc_outside_utc_is_refused_an_earlier_releases_timestamps_*`, deleted | The growth work refused JDBC outside UTC a timestamp whose kind no release had recorded. The merge answers, and an instant of noon in UTC is read in Tokyo as 03:00 UTC. That is the other fork's open bug, `test_W11_*`, so a refusal became a wrong answer. | Open, and listed in [the limits](../../docs/limits.md#what-earlier-releases-did-not-record) |
| | Its successor alters only a new column. No test declares an earlier release's column, or sees that mark outlast a backup. | Tried once for this check, on a backup with its mark removed: both work. |
| `test_a_parameter_may_stand_where_a_constant_does[empty]` | It took the growth work's `xfail`, which is not strict, though the other fork passes it. | Mended: the mark is gone. |

### As strict

| Test | Change | Why it is as strict |
|---|---|---|
| Fault scenarios `transactions` and `retention` | They moved to `ledgers.py`, and their event `statement_failed` is now `batch_failed`. | That word is the only difference. No rule of their fork read the event, and their ledger is judged as before. |
| Fault scenario `projections` | It failed, and now leaves the workers' `history` folders out of the bytes that it counts. | The test was wrong: those hold only copies of the log of queries, which is loaded every ten minutes. Every file of a projection still counts, with the same slack, times and faults. `test_PE14_*` sees such a copy removed. |
| `test_judge.py` | It has a kept record of `writers`. | Every lie of both forks is still planted. |
| CH04's `ADD COLUMN` and `DROP COLUMN` | They wait for their batch's Sync, and not for a paused worker. | After the Sync, the only check of their rights is the rule of the commit, in `define_for`, which a statement over HTTP meets too. Each must be refused and change nothing, after the loss of a role or of a token. |
| test_corrections_model.py | Its retention declares a gap of 100 years. | The model, its draws and its assertions are the same. It expects rows to expire across any gap, which now has to be declared. It never meets a hold, so only other tests have holds beside masks. |
| `test_AD04_*` | It asks for no estimates. | That keeps it on the path where the bug was. |
| `test_short_strides_cover_*` | Its target went from 13% to 0.13%. | The seeds, the round that is judged and the limit are the same. But its table is now read scattered, so it no longer tries strides, despite its name. |
| `projections::the_cluster_builds_what_is_asked_for_*` | A table with a unique key must now be dealt. | It still asks which query reads the copy, that the other does not, and that all is dropped. |
| `test_the_later_change_counts_*` | A preimage with the source's own version is refused, and no longer ignored. | It asks for that refusal, and for the same row afterwards. |
| `test_a_mirror_with_a_change_that_was_never_acknowledged_*`, test_strict_provider.py, two tests of JDBC | Both forks had them, and one form was kept. | The first two have all the assertions of both. Those of JDBC have the cases of both where the forks' rules agree. |
| `DISTINCT ON`, in test_open_answers.py; and, changed later, `EXISTS` with an inequality or in an `ORDER BY` | They are no longer expected to be refused. | `pricing.sql` compares their answers with DuckDB's. |
| `test_a_load_that_added_columns_can_be_undone`, `test_views_are_listed`, test_uploads.py | A message, an element of the page, and a flag in a made workbook | They assert the same. |

The growth work had itself deleted `a_query_that_has_shown_nothing_turns_to_its_projection_once_that_is_built`, and the merge does not bring it back.
