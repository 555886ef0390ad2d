# The operator's tools, under power cuts and full disks

A model tester ran the release build of `c6471cfa` as separate processes, on three cores. Buckets were a mock on loopback.
The tests are in tests/defects/test_upkeep_and_restores.py. Each has a control, which passes.

## Finds

| Id | Kind | What happens |
|---|---|---|
| KC01 | Lost data | [A restore confirms a stale counted day](../bugs/a-restore-confirmed-a-stale-day.md), and deletes rows that the original holds. |
| KC02 | Lost data | [Compaction moves old rows into one zone](../bugs/compaction-moved-rows-into-one-zone.md) while the other is down. |
| KC07 | Lost data | [The sweep removes a returning zone's copies](../bugs/the-sweep-emptied-a-returning-zone.md). |
| KC03 | Data at risk | [A load goes to one zone](../bugs/a-slow-zone-was-passed-over.md) while the other's disks are read-only. |
| KC05 | Data at risk | [A dropped table's last copy waits for rebalancing](../bugs/kept-files-that-were-not-repaired.md). |
| KC04 | Other | [A nearly full disk takes a version from its reader](../bugs/a-version-swept-under-its-reader.md). |
| KC06 | Other | [A backup does not check its earlier versions' files](../bugs/a-backup-passed-over-a-damaged-version.md). |
| KC08 | Other | [A backup to `gcs://` stays on the local disk](../bugs/a-backup-to-a-misspelt-store.md). |
| KC09 | Other | [A retention cannot free a full disk](../bugs/a-retention-could-not-free-a-full-disk.md). |
| KC10 | Other | [A table's status hides that its rows have no copy](../bugs/a-tables-status-hid-its-lost-rows.md). |
| KC11 | Other | [A rolling restart undoes a retirement](../bugs/a-rolling-restart-undid-a-retirement.md). |

## What held

For a power cut, each node had an ext4 image of its own, which was shut down without flushing its journal.

| Tried | Outcome |
|---|---|
| Four storms of 4 to 6 minutes, with 4,300 loads and keyed changes against a model. Power cuts of some or all nodes, with a disk or the catalog wiped; etcd's members cut as they started; full, dead and frozen disks; a machine at 5% beside two copies; lost zones; retirements, `grow` and `copies`. | No acknowledged row was lost or doubled. Earlier versions went only with a full disk or a lost zone. |
| Backups in those storms, with a power cut of their own disk during and after | Each restore was whole. |
| Power cuts of a whole `cluster up` folder, of new credentials and tokens, and of side files | It started, and answered rightly. |
| 150 s of random writes, undos and restores across `grow`, with splitting held up by a full disk | Every exact answer was DuckDB's, and 96.6% of 4,901 intervals held. |
| Odd names, keys, defaults and texts of 40 KB, from a folder; the first three from a bucket too; small nodes | The rows were the same. |
| Missing, empty and swapped objects, read by the workers | Nothing was restored short. |
| Load and statement ids across `RESTORE`, `UNDROP` and two backups in a row | Each counted once. |
| Formats 13 to 17 with the catalog lost, and their backups added to; versions across an upgrade from 15 and 17 | Right. |
| `lost give-up` beside a projection and a dealt table; rotten segments and masks; folders swapped between workers | Right. |
| Every worker replaced, and then the catalog emptied or put back | It caught up. |
| Full disks freed by `DROP TABLE`, or by adding workers | Loads went on. |

## Leads

The first four were seen, and the rest only read.

- `ballpark lost` says that every row has a copy until damaged files have been read. `lost export` then fails with "cannot reach".
- A table that was given its primary key later, and has no shard key, is restored with one.
- `restore t --as "u (deleted keys)"` is allowed beside a table `u`.
- `lost give-up t` says that `t` is whole while its deleted keys are lost, and its backup still fails.
- An older list is pruned while a newer one is damaged.
- Copies of what has left a table never use a disk's reserve, as other repair does.
- Not tried: renewing a certificate, `catalog_full`, cuts between workers, and an earlier release's own programs.
