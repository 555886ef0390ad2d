# Retention and undo in one engine

The rule is [the one that holds at every gap](../holding-a-retention-at-every-gap.md). It runs on the growth work's search and masks.
The invariant: no row expires because of a deleted, stray or undone row. Tests are in tests/defects.

| What could compile and be wrong | What holds now | Test |
|---|---|---|
| A segment's statistics count its masked rows | A masked segment never shows the newest day. Days are read by a query, which sees no masked row. | `test_a_deleted_newest_row_*`, `test_deleted_rows_bridge_no_gap`, `test_masking_a_stray_*` in test_retention_on_masks.py |
| The oldest day also came from statistics | It only decides whether the days are read, and the reading is remembered until the table changes | `test_a_deleted_oldest_row_*` |
| A backup asked the statistics whether a row precedes a young count | It gives the day before the count began, which no row precedes. After a restore that hold may show one day earlier. | `test_a_young_hold_whose_earlier_rows_are_masked_*` |
| An expiry must commit only while its day may be counted from | `Grounds` has the counted day, a row of it, and the rule with its `max_gap` | `test_RF06_*`, `test_RH02_*`, `test_D02_*`, `test_old_rows_expire_while_*` |
| A correction that matches nothing must be recorded after an expiry | `may_get_rows_back` counts expiries | `test_rows_that_an_undo_brings_back_from_an_expiry_*` |
| A replay took a load's segments as already masked by its own entry | It takes them as they were brought | `test_undoing_a_load_across_an_expiry_keeps_a_later_batch` |
| An upsert can misdate a row, and so be the stray | It is held, and its undo takes back the confirmation | `test_an_upsert_that_misdates_a_row_*` |
| A load that added columns could not be undone | It can. A load from before a change of columns cannot, as on both sides. | `test_a_load_that_added_columns_can_be_undone` |

## Rights at the commit

Both sides of this merge had mended [CH04](../bugs/a-change-outlived-its-token.md). `Writer`, in `access/right.rs`, stays: it knows privileges and schemas, and is asked in the catalog's own rule.
The other, which worked a role out from each change, is deleted. It had two checks that `Writer` lacked, and they are kept: a load and a publication ask again after their copies are confirmed, which can wait for a worker.

## Tests that changed

- A change of columns no longer rewrites rows, so a paused worker cannot hold it up until a token is revoked. test_rights_at_commit.py holds it up by its batch's Sync instead.
- The model of corrections counts from `MAX(day)`, so its retention declares a gap of 100 years. Gaps have their own tests.
