# Transactions, writers and undo in one engine

Main kept a transaction's changes in a draft, and rewrote whole segments for each correction. The growth work committed each
statement at once and took it back on a rollback, and changed rows with masks. In the merge the draft decides when a change is seen,
and the amendment how rows change. A change is one entry of the catalog, or nothing.

Tests with no file named are in `tests/defects/test_atomic_writes.py`.

## What each side lost

| Built twice | Kept | Deleted |
|---|---|---|
| Rolling back | Main's draft | `take_back`, `define_as`, and the id that a query carried for them |
| Finding the rows of a correction | The growth work's search | `CountMatches`, `examine`, `Rewrite::widening`, `narrower_before` |
| What an expiry must still find true | `Grounds`, for the reckoned day | `Pass` |
| Files that an undo would double | Main's `files::without` | `require_not_loaded_again` |
| A table's owner | A part of the entry that makes the table | The second commit, which could fail |
| Letting a correction through | Claims among coordinators for amendments, and the claim in the log for an undo | Each for the other's use |

The trait `Host` went too. It had one implementation, and an amendment now needs the coordinator's drafts.

## Decisions

**Rights are asked twice, by one function.** Main judged a load again at its commit, by its role. Nothing judged a DELETE again, and the
growth work's grants made the role the wrong question. `Writer::require_rights` asks whether the token is still good and has what the
change takes. It runs when the change is planned, and again as a rule of the commit, on the version that the change lands on. A plain load,
a draft and CREATE OR REPLACE TABLE AS ask it of the latest known version instead, just before each offer.

**A MERGE, an upsert, a key and a replacement can wait for a Sync.** The map offered refusing them unless they are last. But a driver that
waits for the reply before its Sync would then be refused a lone upsert. So they are counted, kept in the draft, and made at the commit.
A waiting MERGE is not run again, since its client has its count: it fails with `40001` if it would have to be.

**A change to a transaction's own table is an ordinary amendment.** The map proposed a second path for DELETE and UPDATE, like that of
projections. That would have left out MERGE and upserts. Instead the amendment goes as far as its entry, and then builds the masked
segments again and leaves them in the draft. It costs one more build, of rows that only one client can see.

**A draft's mark is a hash** of its table's shared mark and of a number that is drawn whenever the draft's rows change. Main drew the mark at
each look. A MERGE into a table with no key compares marks between attempts, so by reading it would never have landed.

**Keys are checked twice.** Each INSERT is compared with what its transaction sees, so that it is the statement that fails. Each attempt to
commit compares all the draft's rows with the segments that it has not yet seen.

**A DELETE may read closed rows.** `DELETE .. USING` copies none, and a list of people to erase is usually closed. Whatever stores rows is
refused if the table has a reader whom one of its sources lacks.

## What the maps marked

| Place | Outcome |
|---|---|
| An amendment must see the draft, in its basis and its rule | `test_a_last_change_takes_effect_with_its_batch_or_not_at_all` |
| MERGE, upserts and keys would commit despite a rollback | The same, and `test_a_change_to_a_transactions_own_table_waits_for_its_commit` |
| CREATE OR REPLACE TABLE AS counted as private | The same two |
| A draft's load lacked the check of keys | `test_a_batch_keeps_a_primary_key`, `test_of_batches_that_race_*`, and with faults `test_keys_under_faults.py::test_a_batch_that_ends_*` |
| A draft skipped the quota and the owner | `test_a_loader_owns_what_her_transaction_makes_and_has_her_quota_in_it` |
| Grants that close a copy came before its rows | `test_a_replacement_is_closed_with_its_rows_and_not_before` |
| A claim held back only a bare load | It goes through an entry's parts. No test, since no outcome depends on a claim. |
| Side files must not be used for a draft's table | Not so. A worker whose log lacks a mark seeks every key. `test_a_transaction_joins_its_own_rows_of_a_partner_*` checks the answers, and does not wait for side files. |
| MERGE, `UPDATE .. FROM` and upserts copied closed rows | `test_no_change_gives_closed_rows_a_new_reader`. An upsert was never open, since it is planned as an INSERT. |
| Rights at the commit | `test_a_grant_that_is_revoked_*`, `test_a_token_that_is_taken_back_*` |
| An expiry trusted statistics that count deleted rows | `test_corrections_in_company.py::test_a_deleted_row_expires_nothing_*` |
| An expiry's day, and its record for an undo | `test_retention.py` |
| A replay took a load's segments as its version had them | `test_an_earlier_load_is_undone_after_a_batch_has_updated_its_own_rows` |
| An undo across added columns | `test_corrections_in_company.py::test_a_replacement_that_added_a_column_*` |

## What the maps missed

| Place | Outcome |
|---|---|
| `DO UPDATE`, COPY and defaults were planned with no session, and a default's text has no zone | An instant would have moved by the session's offset. `test_instants_mean_the_same_to_every_kind_of_write_in_a_sessions_zone` |
| `ALTER COLUMN .. TYPE TIMESTAMPTZ` converts no value | Outside UTC it is refused, unless the column never said what it holds. The same test. |
| A replacement names its table's mark, which a draft's rows change | `INSERT; CREATE OR REPLACE` could never have landed. It names the shared mark. |
| Replacing a transaction's own copy of closed rows | My first version dropped the grants with the old table, and so opened the new one. `test_a_transactions_own_copy_of_closed_rows_*` |
| A source that is closed while its rows are being copied | Main noticed that only in a draft. Now any revocation on a source fails the statement, even of a reader who could not read the copy. `test_no_change_commits_once_*`, `test_nor_does_one_that_commits_by_itself` |

## Left

- Two transactions of one user that commit at the same moment can each take the last of that user's quota.
- A load and its deleted keys are still two entries, and so is their undo.
- The claim in the log is kept for the undo alone. Whether claims among coordinators would do for it was not tried.
