# The fixes to grants, names and backups

A model tester read these fixes and tried them for half an hour, on three shared cores, beside the last release.
It found nine bugs. Six are regressions, and none loses rows. The tests of KE01 to KE04 pass on a later build, as does the real dbt for KE01.

## Finds

| | Kind | Regression | What happens |
|---|---|---|---|
| KE01 | Other | Yes | [dbt cannot build a model with a long name in a closed schema](../bugs/ke01-dbt-could-not-build-a-long-name.md). |
| KE02 | Hang | Yes | [A renaming narrows grants for ever](../bugs/ke02-a-renaming-narrowed-grants-for-ever.md). |
| KE03 | Leak | No | [A restore opens a table that was renamed, closed and replaced](../bugs/ke03-a-restore-opened-a-table-that-was-renamed-and-replaced.md). |
| KE04 | Leak | No | [A stopped view shares again once its table is replaced](../bugs/ke04-a-stopped-view-shared-again-after-a-replacement.md). |
| KE05 | Leak | Yes | [An undrop opens a table whose name has come to lie in a new schema](../bugs/ke05-an-undrop-opened-a-table-under-a-new-schema.md). |
| KE06 | Other | Yes | [`public.orders` is not restored beside `orders`](../bugs/ke06-a-dotted-table-was-not-restored-beside-its-namesake.md). |
| KE07 | Other | Yes | [A view stops sharing over a column that it never read](../bugs/ke07-a-view-stopped-sharing-over-another-tables-column.md). |
| KE08 | Other | Yes | [The restore of a dbt model revokes its newer readers](../bugs/ke08-a-restore-revoked-a-dbt-models-readers.md). |
| KE09 | Leak | No | [A restore opens a table that took a closed table's name](../bugs/ke09-a-restore-opened-a-table-that-took-a-closed-name.md). |

KE03's fix has a cost. Once no version of a table is kept, any other name of its schema that has been closed since the backup closes its
restore. In a closed schema, one `GRANT` on a new table is enough: the restored table's own readers lose their grants. The command says so.

## What held

- **Grants.** 101 random series of up to 35 grants, copies, renamings, undrops and views ran on both builds. The only differences were two new rules for renamings.
- **Whole restores.** 21 random sets of grants, backed up by either build, gave each user the same rights in a new cluster, also on later tables and schemas. A loader's view that had stopped sharing came back closed.
- **Upgrade.** The release's keyed tables with dots and quotes in their names kept their rows, deleted keys and grants, both in place and through a backup.
- **Names.** Seven spellings worked in loads that were sent in parts, broken off and given up, and five in `sync`, `undo`, `export` and keyed loads.
- **Pruning.** 99 backups into a mock bucket or a folder met refused requests, lists that were deleted by hand, and `--keep-days 0`. Each version that had to stay was listed, and those that were restored had the right totals.
- **dbt.** The real dbt built and rebuilt tables and views with short names in a closed schema, across a `REVOKE`.

## The tests that the fixers changed

These verdicts are from reading the changes. No limit or seed was loosened.

| Test | Verdict |
|---|---|
| Waits in `test_catalog`, `test_liveness`, `test_one_sick_machine`, `test_operations`, `test_promises`, `test_types`, the harnesses, and Rust's `eventually` and `side_files` | As strict: the limits are the same. |
| tests/faults | As strict: no limit, workload or judge has changed. Each job now has only its share of the cores. |
| `test_upgrade` | Stricter: it adds format 18. |
| `test_a_load_makes_no_second_table_*`, `test_a_load_that_misspells_*`, `test_a_name_with_capitals_*` | As strict for the new meaning of names. The first no longer restored a table called `public.orders`, which test_dotted_names.py now does. |
| D18, `a_retiring_worker`, `replaced_rows_come_back` | Narrower: they use `--replace-where` for `--replace`. test_whole_replacements.py has D18's case again. |
| FA49, `the_record_of_files_*` | The assertions are the same. An empty Delta table stands for the empty file, which is now refused. |
| `an_exchange_of_keys_*`, `took_a_key_in_an_earlier_load`, PC10, FA17, FD04, OH04, W02, W09, FD11, `test_strict_provider` | Stricter. |
| W11 | It accepts a refusal that names the cure, and checks the cure. It accepts no wrong time. |
| `types.sql`, `test_session_zone` | Three values are cast or changed, since they are now refused. test_clauses.py checks such refusals. |
| Tests that stop beside an extreme, in `test_pricing`, `test_console_session`, `test_large_samples` and `second_questions` | As strict for the new rule, which `test_an_extreme_holds_up_a_stop_*` checks. |
| `rows_that_a_provisional_column_picks_cover` | The bound is the same, and it still requires estimates. It picks by `ANY_VALUE`, no longer by `MAX`. |
| `a_flag_or_a_command_says_how_many_groups_*` | As strict: it compares the bounds, where it sought their columns. |
| JK05's second test, JP06, JR07 | Unchanged, but marked `slow`, so `make test` no longer runs them. |

## Leads

- Two old gaps remain. A loader cannot first build an incremental dbt model that has more readers than its source. A table `z.t` in a closed `public` has the grants of a schema `z` that was dropped.
- Whoever may create in a schema can publish rows under any model's grants, by the name `NAME__dbt_tmp`. The manual says so.
- Not tried: pruning by age, backups that overlap, a catalog that is rolled back under a place with pruned versions, and users of OpenID Connect.
- By the code, untried: the fix of KE08 passes over any dropped `NAME__dbt_backup`. So a table that was renamed to a closed model's name, and then rebuilt by dbt, would be restored open.
