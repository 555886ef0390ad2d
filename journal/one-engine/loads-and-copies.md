# Loads, copies and upkeep in one engine

The growth work's delivery and placement are kept, with masks as one more kind of output. Main's disks, leader, notes, witnesses and
turns to load are kept. The rule for every choice was that only a readable, synced copy counts.

## What each side lost

| Built twice | Kept | Deleted |
|---|---|---|
| Noticing a stuck disk | Main's `disk.rs` | `copies/stuck.rs` |
| Which loads run | Main's `load/turns.rs` | Two bare semaphores |
| A repair's pass | Main's short steps. Within a step, each receiver has a queue, as in the growth work. | One commit for a whole pass |
| Finding the history's files | Main's `History::departed` | `in_a_table` |
| `Coordinator::inspect` | The growth work's, which is admitted like a query. It sees the caller's draft, as main's did. | Main's |
| A table's owner | A part of the entry that makes the table | `record_owner`, and its second commit |
| `tests/faults/writers.py` | Both. Main's is now `ledgers.py`. | |

## New columns with their rows

Main rewrote every segment to add a column, in the load's own correction. The growth work sent an `ALTER` first, so a load that
failed left its columns behind. Now the entry is `Together([Alter, Publish or Write])`, and nothing is rewritten.

The difficulty is that a column has an id, and the parts of a load are staged before it has one.

| Option | Why not |
|---|---|
| A random id in the first part | Parts that are sent side by side disagree, and so do two loads that bring the same column. |
| A hash of its name | After a rename, two columns have one id. |
| A hash of its name and of the table's columns | A column that is dropped and brought again gets its old id, so whatever was built before the drop could bring its values back. |
| **No id until the commit** | Chosen. `Definition::gives_ids_to` matches a staged column without an id by its place, name and type. |

A grant to write rows adds no column. That takes what `ALTER TABLE .. ADD COLUMN` takes.

## What the maps marked

Tests are in `tests/defects`, unless they are Rust's.

| Place | Outcome |
|---|---|
| `Build::relocated` must renew only holders | It does, the mask files' too. Rust's `an_order_follows_its_holders_and_keeps_its_masks` |
| `give-up` could drop rows on a disk that was unreadable for a while | An inventory now says which copies are only unreadable, and their workers must be retired first. `test_rows_on_a_disk_that_is_unreadable_for_a_while_are_not_given_up` |
| `merge_masks` passed over a full home | It makes the same call as compaction. It has no test of its own: passing over would misplace a file until repair, and lose nothing. |
| Repair by receiver, in steps | `test_upkeep_beside_bad_disks.py`, Rust's `every_receiver_is_at_work_at_once_*`, and the fault scenario `zones` |
| `probe_zones_of` in the mirror loop | It is there. `test_a_load_outlives_the_catalog_and_the_zone_*`. If every worker of the other zones lags by over a second, an entry is acknowledged with its mirrors in one zone. Its rows still wait for two. |
| `require_writer` | `test_a_grant_lets_a_reader_load_until_it_is_revoked` |
| `require_same_table` lacked two checks | One function has them, for loads and upserts. `test_an_upsert_whose_table_was_renamed_*`, `test_an_upsert_that_was_undone_*` |
| An upsert had no `Cancellation` | `test_the_history_calls_no_upsert_cancelled_that_took_effect` |
| An upsert never passed its turn on | It does, and its rows wait on the disk meanwhile, or slow senders could fill the memory. `test_a_slow_upsert_passes_its_turn_on_*` |
| `build_rows` needs a turn | **Not so.** An upsert holds one already, so a second would deadlock a coordinator that has one. Those rows are in memory, and wait for no sender. |
| `--merge-schema` | `test_new_columns_and_their_rows_enter_*`, `test_a_load_goes_on_when_its_new_column_*`, `test_a_grant_to_write_rows_adds_no_column`, `test_W63_FD12_*` |
| Seeks and side files had no disk guard | They have the guard of builds and fetches. `test_a_projection_seeks_its_partners_past_*` has a seek beside such a disk; the side files' guards have no test. An urgent seek has none: it is hedged, and a disk that takes no writes may still answer it. |
| `list_changes`, `keeps_temporary_tables` | Both are only for coordinators. The transport's `tests/links.rs` tests that flag, and nothing tests these two requests. |

## What the maps did not mark

- **A DELETE no longer followed a worker to a new address.** Main's fix was in the search that the growth work replaced. Each
  attempt of `Search::ask` now takes the newest holders. `test_a_delete_follows_a_worker_that_comes_back_on_another_address` failed.
- **An upsert that made its table recorded no owner**, so its loader could not drop it. `test_a_loader_may_drop_the_table_*`
- **The check of a key could never pass for a load with new columns**, since it took a wider load for one whose table had been altered.
  It is given the columns that the table has.
- **Both fault suites had an event `statement_failed`.** The growth work's is a broken promise, and main's only a note about a batch that
  may fail. The judge crashed on the scenario `transactions`. Main's is now `batch_failed`, and is judged as before, by its ledger.
- **The scenario `projections` counted the workers' copies of the log of queries as left over.** It found 52,622,883 bytes for
  52,336,359 listed. The segments came to exactly the listed bytes, and three such copies to 286,334. Those stay for up to ten minutes
  by design, and the scenario's own polling makes them grow. They are now left out, as the catalog's mirrors are. Its limits are unchanged.
- **The judge's tests had no record of `writers`.** Main plants its lies in kept records, and the growth work in the latest short run.
  One is now kept.
