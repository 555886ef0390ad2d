# The operator's tools, after the first fixes

A model tester read the fixes to backups, zones, retirements, retentions and cold starts, and ran the build of `242eba6c` as separate processes on three cores.
It upgraded from the release `9b80bfc7`. The tests are in tests/defects/test_operators_again.py. Each has a control, which passes.

## Finds

| Id | Kind | What happens |
|---|---|---|
| KI09 | Lost data | [A restore deletes rows that a young count holds](../bugs/ki09-a-restore-misread-a-young-count.md). |
| KI01 | Lost data | [A job that is run again on a restored table does nothing](../bugs/ki01-a-restored-table-kept-later-statement-ids.md). |
| KI12 | Lost data | [A `DROP` that is sent again takes a table that was restored by name](../bugs/ki12-a-repeated-drop-took-a-restored-table.md). |
| KI15 | Lost data | [A restore takes the deleted keys of one that failed](../bugs/ki15-a-restore-took-anothers-deleted-keys.md). |
| KI02 | Lost data | [A deletion or a retention moves other rows into one zone](../bugs/ki02-a-deletion-moved-other-rows-into-one-zone.md). |
| KI11 | Lost data | [So does compaction after an `UNDROP`](../bugs/ki11-an-undropped-table-was-merged-into-one-zone.md). |
| KI05 | Lost data | [`--trust-catalog` overrules a running worker whose disk is stuck](../bugs/ki05-a-trusted-catalog-overruled-a-stuck-disk.md). |
| KI04 | Lost data | [An undo after an upgrade loses a change that was passed over](../bugs/ki04-an-undo-after-an-upgrade-lost-a-change.md). |
| KI14 | Wrong answer | [A `RESTORE` to a version of the last release forgets deleted keys and load ids](../bugs/ki14-a-restore-to-a-version-of-the-last-release.md). |
| KI13 | Wrong answer | [A witness with no route to the coordinator vouches for a rollback](../bugs/ki13-a-witness-with-no-route-vouched.md). |
| KI06 | Wrong answer | [A replaced coordinator makes a stale backup](../bugs/ki06-a-replaced-coordinator-made-a-stale-backup.md). |
| KI07 | Wrong answer | [A new column lets `sync` double a copy](../bugs/ki07-a-new-column-let-sync-double-a-copy.md). |
| KI03 | Other | [A restart undoes a retirement that is under way](../bugs/ki03-a-restart-undid-a-retirement-under-way.md). |
| KI08 | Other | [One undated row keeps a retention from freeing a full disk](../bugs/ki08-an-undated-row-kept-a-disk-full.md). |
| KI10 | Other | [A restore gives a table a shard key](../bugs/ki10-a-restore-added-a-shard-key.md). |

## What held

| Tried | Outcome |
|---|---|
| Three storms of about three minutes, on both catalogs and with up to three zones: corrections, `RESTORE` and `UNDROP` beside wiped disks, live and dead retirements, pauses, killed coordinators, `grow` and `copies` | Each version that was read again had the answer that it first gave. Every retirement ended. |
| 15 statements and 7 loads with ids, sent again after an upgrade in place and by backup | None counted twice. |
| 12 views under other search paths, zones and renamed columns, and two projections, restored and upgraded | The same rows. |
| Deleted keys of empty, private and renamed tables, restored whole and `--as`, and across a restore that was paused beyond the history | Right. |
| 280 random histories of a retention against their restored copies | Four lost rows, all from a count that was not established, as in KI09. |
| 135 more against twins that a `RESTORE` took back, a third across the upgrade | One differed: see the first lead. |
| Retiring both holders under a query that is older than the history | They stayed while it needed files that only they had. |
| `cluster restart` with the new release on a running cluster of the old | It stopped at the mismatch, and the cluster went on serving. |
| New credentials, and then the loss of either kind of catalog | It caught up, with every row. |
| `lost give-up`, the holders' return, and a `RESTORE`; `verify` with the wrong number of events | The rows came back; it failed. |

## Leads

The first six were seen, and the seventh only read.

- A `RESTORE` forgets a later `newest_day` that set the count back, and the retention then deletes rows that a twin keeps.
- `sync --upsert` into a copy applies every old file again, which undoes later corrections and deletions.
- An upsert whose files were not given in the order of their names is refused as another load if it is repeated after the upgrade.
- A restore that the last release broke off fails after the upgrade with advice on load ids, until its `(deleted keys)` table is dropped.
- A restored table can be held at a gap that it does not have, if its count was young and its oldest rows had gone.
- `verify --since` a date beyond the data succeeds on no rows.
- If thinning forgets a version of the deleted keys and keeps their table's, a `RESTORE` takes later ones.
- Not tried: power cuts, buckets, renewing a certificate, and the steps for lost members of etcd.
