# The catalog, storage, backups and the command line in one engine

Main had reached catalog 17 and protocol 16. The growth work had its own catalog 16 and protocol 13, and gave main's numbers other meanings.
The union is catalog 18 and protocol 17. Segments stay at 12 and backups at 9, since both sides only added to them.
Main's numbers win, because only main's catalogs must open.

## What each side lost

| Built twice | Kept | Deleted |
|---|---|---|
| The history of versions | Main's, which takes in an entry part by part | `Makers`, `OwnTable`, `commit_as` and `settle` |
| Tombstones that an undo brings back | A kind of change of their own, sent in a `Together` | An optional field at the end of `Correct`, which would have eaten the next part's tag |
| Marks of timestamps | Main's `LOCAL_TIME` and `AS_MARKED` | `unmarked_until`, `marks_instants`, `InstantOrLocalTime`, `LocalTime` and `NumberOrVersion` |
| Codes of errors | The growth work's `Code`, with ten more | Main's constants |
| Reading a page of texts | The growth work's loops, with main's bound of 8 MiB on what is copied | Main's loop |
| Restoring | Main's, which can be resumed | The growth work's single pass |
| Whether a column follows the stored order | Nothing: [the sampler](sampler.md) no longer asks | `clustering`, the footer's verdicts, and their files |
| The fixtures of formats 13 to 15 | Main's | The other's. A plain merge mixed two clusters' files. |

The merge at first refused to undo a load to which an *earlier release* had added columns. We blamed that release for rewriting the table and recording
no map of columns, which was a wrong guess. Its columns have their places as ids, so the map follows from the two schemas. All that they lacked was a default, and
that release always filled them with NULL. The undo now reads them so, and main's second rewriting of the older segments did not have to come back.

## The fixture of format 17

`6cc3c335` wrote `tests/defects/format-17`. Its checkpoint has a retention that is held at a jump. Its entries have an expiry, an undo that moves the
reckoning, a load that adds a column, a transaction that makes a table and a view, an INSERT and an UPDATE in one entry, and a dropped column.
The tests were first run on that release itself. That showed two wrong guesses about what it can undo: neither a load whose rows a DELETE has touched,
nor one from before a column was added.

## What the maps marked

Rust tests are in `crates/catalog/src/tests/parts.rs`, unless a file is named.

| Place | Outcome |
|---|---|
| `Change` is encoded by position | `the_kinds_of_change_keep_the_numbers_that_logs_have`, and `test_upgrade.py` for formats 13 to 17 |
| The field `tombstones`, and `move_tombstones` outside `amend` | `the_parts_after_an_undo_are_read_and_tombstones_follow_their_table_in_each_part` |
| The order of a checkpoint's values | `test_a_checkpoint_in_the_new_format_keeps_what_the_old_one_had` |
| New ways to drop a table, and its reckoning | `a_dropped_schema_leaves_no_reckoning_and_its_files_stay_for_older_snapshots` |
| A full disk refused DELETE and DROP SCHEMA | The list of kinds has no default any more. An upsert counts as a load. `on_a_full_disk_a_deletion_outlasts_a_load_and_an_upsert_does_not` |
| Departed mask files | `a_mask_file_that_has_left_is_among_those_that_an_undo_may_need` |
| A claim did not hold back `Write` and `Alter` | Nor `ReplaceTable`. `a_claim_holds_back_writes_and_alterations_and_ends_with_its_own_write` |
| `bounded`, `rows_from_each` and `keys_among` | `test_a_backup_of_a_table_with_a_run_of_long_texts_can_be_restored` |
| A restore without keys or masks, and a backup that deletes its mask files | `test_masks_keys_and_dropped_columns_outlast_a_second_backup_and_a_restore`, `test_a_table_that_is_restored_in_parts_*` |
| The owner, on a resumed restore | `test_a_resumed_restore_gives_a_table_its_owner_and_its_deleted_keys` |
| A table left out without its tombstones | `test_a_table_is_not_saved_without_its_deleted_keys` |
| Findings after DROP COLUMN | `Alteration.remembered_files`. `test_FC03_*` and `test_FC05_*` |
| Following a Delta table dropped the findings | `test_following_by_key_remembers_which_rows_a_filter_left_out` |
| The five columns of cost in `query_history` | `test_query_history.py`, `tests/clients/test_operating.py` |

## What the maps missed

| Place | Outcome |
|---|---|
| The growth work's reader copied a whole page of texts, which may be larger than memory | It copies 8 MiB at a time. `a_page_of_texts_that_is_too_large_to_copy_at_once_*` in `crates/storage/tests` |
| A restore made a table before its tombstones, so a feed that went on at once brought deleted rows back | Tombstones come first. The same test as for the owner |
| Following by key under another `--where` would have compared the wrong rows | It then replaces all rows. The same test as for the findings |
| `load --upsert --merge-schema` ran ALTER TABLE first, which main had stopped doing for other loads | One entry. `test_an_upsert_that_fails_adds_no_column` |
| A restore's last step, for time limits, gave every table write grants of its own | `test_the_time_limits_of_a_backup_do_not_bind_its_restore` |
| The coordinator's future is nested too deeply for the compiler's default limit | The limit is raised. `Box::pin` around it did not help. |
